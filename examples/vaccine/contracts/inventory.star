"""A company's packs, in its private collection.

A pack enters by commission or unpack, and leaves once, by pack or dispense. Only cancel_case returns it, from a case
that can no longer ship. The rules read shared collections, whose other members do not see these calls.
Each company adds a channel for each of its receivers.
"""

load("checks.star", "check_lot", "get_lot_status", "get_positive_integer", "has_recent_heartbeat")

PROTECTED_PREFIXES = ["pack/", "case/", "dispatch/", "made/", "used/", "expiry/", "stock/", "override/pack/"]

# A shipment of n packs, with its events, takes about 3n of a transaction's 2,048 keys.
MAX_PACKS_PER_CASE = 500

# A function that changes stock finds the packs, their lot and the sorted set of the stock by itself.
STOCK_KEYS = [write_under("pack/"), write_under("stock/"), read_under("expiry/")]
RECALL_KEYS = [read_under("lot/", "all"), read("heartbeat/time", "all")]

def get_product(lot):
    return lot.partition("/10/")[0]

def open_stock(ctx, product):
    """Returns the sorted set of the packs in stock, as (expiry, lot, pack). It lacks the lots of versions without an expiry."""
    return ctx.sorted_set("stock/" + product)

def set_status(ctx, lot, packs, status):
    stock, expiry = open_stock(ctx, get_product(lot)), ctx.get("expiry/" + lot)
    for pack in packs:
        ctx.put_json("pack/" + pack, {"lot": lot, "status": status})
        if expiry != None and status == "in_stock":
            stock.add((expiry, lot, pack))
        elif expiry != None:
            stock.remove((expiry, lot, pack))

def add_packs(ctx, lot, packs):
    if any([ctx.get("pack/" + pack) != None for pack in packs]) or len({pack: 0 for pack in packs}) < len(packs):
        refuse("a pack is already known")
    set_status(ctx, lot, packs, "in_stock")

def remove_packs(ctx, lot, packs, status):
    if any([ctx.get_json("pack/" + pack) != {"lot": lot, "status": "in_stock"} for pack in packs]) or len({pack: 0 for pack in packs}) < len(packs):
        refuse("a pack of that lot is not in stock")
    set_status(ctx, lot, packs, status)

def find_first_lot(ctx, product):
    """Returns the expiry and the ID of the released, unexpired lot in stock that expires first, or None."""
    stock = open_stock(ctx, product)
    member = stock.first(ctx.timestamp[:10])
    while member != None and get_lot_status(ctx, member[1]) != "released":
        member = stock.first((member[0], member[1] + "\x00"))  # This skips the other packs of the lot.
    return member and member[:2]

def pick_keys(args):
    return [read_under("stock/"), read_under("lot/", "all")]

def pick(ctx, args):
    """Returns up to args["count"] packs of the lot that must leave first."""
    expiry, lot = find_first_lot(ctx, args["product"]) or refuse("no released lot is in stock")
    packs = []
    for _, _, pack in open_stock(ctx, args["product"]).range((expiry, lot), (expiry, lot + "\x00")):
        packs.append(pack)
        if len(packs) == get_positive_integer(args, "count"):
            break
    return {"lot": lot, "packs": packs}

def verify_keys(args):
    return [read("pack/" + args["pack"]), read_under("expiry/")] + RECALL_KEYS

def verify(ctx, args):
    pack = ctx.get_json("pack/" + args["pack"])
    if pack == None:
        return {}
    lot = pack["lot"]
    return pack | {"lot_status": get_lot_status(ctx, lot), "expiry": ctx.get("expiry/" + lot), "has_recent_heartbeat": has_recent_heartbeat(ctx)}

def build_used_key(material):
    return "used/%s/%s" % (material["supplier"], material["order"])

def make_lot_keys(args):
    keys = [write("made/" + args["lot"]), write("expiry/" + args["lot"])]
    for material in args["materials"]:
        keys += [write(build_used_key(material)), read("order/" + material["order"], "maker+" + material["supplier"])]
    return keys

def make_lot(ctx, args):
    if ctx.company != "maker":
        refuse("only the maker makes lots")
    if ctx.get("made/" + args["lot"]) != None:
        refuse("the lot already exists")
    if not args["materials"]:
        refuse("a lot needs raw materials")
    for material in args["materials"]:
        # The contract orders protects order/ only in a supplier's collection. Elsewhere any client can write it.
        if not material["supplier"].startswith("supplier-"):
            refuse("%s is not a supplier" % material["supplier"])
        order = ctx.get_json("order/" + material["order"], "maker+" + material["supplier"])
        if order == None or "lot" not in order or order["lot"] != material["lot"]:
            refuse("%s has not delivered that raw material" % material["supplier"])
        used = ctx.get_json(build_used_key(material)) or 0
        if used + get_positive_integer(material, "quantity") > order["quantity"]:
            refuse("only %d units of %s remain" % (order["quantity"] - used, order["material"]))
        ctx.put_json(build_used_key(material), used + material["quantity"])
    if [len(part) if part.isdigit() else 0 for part in str(args.get("expiry")).split("-")] != [4, 2, 2]:
        refuse("expiry must be a date such as 2030-01-31")
    ctx.put("expiry/" + args["lot"], args["expiry"])
    ctx.put_json("made/" + args["lot"], args["materials"])

def commission_keys(args):
    return [read("made/" + args["lot"]), write("stock/" + get_product(args["lot"]))] + STOCK_KEYS

def commission(ctx, args):
    if ctx.get("made/" + args["lot"]) == None:
        refuse("this company has not made the lot")
    add_packs(ctx, args["lot"], args["packs"])

def pack_keys(args):
    return [write("case/" + args["case"]), write("dispatch/" + args["case"])] + STOCK_KEYS + RECALL_KEYS

def pack(ctx, args):
    if ctx.get("case/" + args["case"]) != None:
        refuse("the case is already packed")
    if len(args["packs"]) < 1 or len(args["packs"]) > MAX_PACKS_PER_CASE:
        refuse("a case holds at least one and at most %d packs" % MAX_PACKS_PER_CASE)
    first = find_first_lot(ctx, get_product(args["lot"]))
    remove_packs(ctx, args["lot"], args["packs"], "packed")
    if first != None and first[0] < (ctx.get("expiry/" + args["lot"]) or ""):
        refuse("lot %s expires first, on %s" % (first[1], first[0]))
    ctx.put_json("case/" + args["case"], args["packs"])
    ctx.put_json("dispatch/" + args["case"], {})

def get_shipment(ctx, case, sender, receiver):
    # The contract shipping, which protects shipment/, is not installed in a supplier's collection.
    collection = sender + "+" + receiver
    if "+supplier-" in collection:
        refuse("a supplier receives no cases")
    return ctx.get_json("shipment/" + case, collection)

def declare_case(args):
    return [read("case/" + args["case"]), write("dispatch/" + args["case"])]

def get_packed_case(ctx, case):
    """Returns the lot and the packs of a case that this company packed, and its dispatch record, which is empty while the case is here."""
    packs, dispatch = ctx.get_json("case/" + case), ctx.get_json("dispatch/" + case)
    if not packs:
        refuse("this company has not packed the case")
    if dispatch != None and dispatch.get("is_cancelled"):
        refuse("the case is cancelled")
    if dispatch == None or dispatch and "status" not in dispatch:
        refuse("a version of this contract without channels may have shipped the case")
    return ctx.get_json("pack/" + packs[0])["lot"], packs, dispatch

def ship_keys(args):
    return declare_case(args) + [send(args["receiver"], args["case"]), read_under("pack/"), read_under("expiry/")]

def ship(ctx, args):
    """Sends a packed case to the receiver's contract shipping, unless it already has. Returns "sent", or "shipped" once that has accepted it."""
    lot, packs, dispatch = get_packed_case(ctx, args["case"])
    if not dispatch:
        dispatch = {"receiver": args["receiver"], "status": "sent"}
        ctx.put_json("dispatch/" + args["case"], dispatch)
        case = {"case": args["case"], "lot": lot, "expiry": ctx.get("expiry/" + lot), "packs": packs}
        ctx.send(args["receiver"], args["case"], case | {"client": ctx.client, "override_reason": args.get("override_reason")})
    if dispatch["receiver"] != args["receiver"]:
        refuse("the case is already %s to %s" % (dispatch["status"], dispatch["receiver"]))
    return dispatch["status"]

def settle_case_keys(verdict):
    return [write("dispatch/" + verdict["name"])]

def settle_case(ctx, verdict):
    ctx.put_json("dispatch/" + verdict["name"], {"receiver": verdict["channel"], "status": "shipped"} if verdict["accepted"] else {})

on_verdict(settle_case)

def cancel_case_keys(args):
    return declare_case(args) + STOCK_KEYS

def cancel_case(ctx, args):
    """Returns the packs of an unshipped case to stock."""
    lot, packs, dispatch = get_packed_case(ctx, args["case"])
    if dispatch:
        refuse("the case is already %s to %s" % (dispatch["status"], dispatch["receiver"]))
    set_status(ctx, lot, packs, "in_stock")
    ctx.put_json("dispatch/" + args["case"], {"is_cancelled": True})

def unpack_keys(args):
    return [read("shipment/" + args["case"], args["sender"] + "+" + args["receiver"]), write("stock/"), write_under("expiry/")] + STOCK_KEYS

def unpack(ctx, args):
    shipment = get_shipment(ctx, args["case"], args["sender"], args["receiver"])
    if args["receiver"] != ctx.company or shipment == None or shipment["status"] != "received":
        refuse("this company has not received the case")
    if ctx.get("expiry/" + shipment["lot"]) == None and shipment.get("expiry"):
        ctx.put("expiry/" + shipment["lot"], shipment["expiry"])
    add_packs(ctx, shipment["lot"], shipment["packs"])

def dispense_keys(args):
    return [write("pack/" + args["pack"]), write("override/pack/" + args["pack"])] + STOCK_KEYS + RECALL_KEYS

def dispense(ctx, args):
    if "pharmacist" not in ctx.roles:
        refuse("only a pharmacist dispenses")
    lot = (ctx.get_json("pack/" + args["pack"]) or refuse("the pack is not in stock"))["lot"]
    check_lot(ctx, lot, ctx.client, args.get("override_reason"), "override/pack/" + args["pack"])
    remove_packs(ctx, lot, [args["pack"]], "dispensed")
