"""A company's packs, in its private collection.

A pack enters by commission or unpack, and leaves once, by pack or dispense. Only cancel_case returns it, from a case
that can no longer ship. The rules read shared collections, whose other members do not see these calls.
Each company adds a channel for each of its receivers.
"""

PROTECTED_PREFIXES = ["pack/", "case/", "dispatch/", "made/", "used/", "override/pack/"]
MAX_HEARTBEAT_AGE_SECONDS = 60

# A shipment of n packs, with its events, takes about 3n of a transaction's 256 keys.
MAX_PACKS_PER_CASE = 80

def declare_packs(args):
    return [write("pack/" + pack) for pack in args["packs"]]

def add_packs(ctx, lot, packs):
    for pack in packs:
        if ctx.get("pack/" + pack) != None:
            refuse("a pack is already known")
        ctx.put_json("pack/" + pack, {"lot": lot, "status": "in_stock"})

def remove_packs(ctx, lot, packs, status):
    for pack in packs:
        if ctx.get_json("pack/" + pack) != {"lot": lot, "status": "in_stock"}:
            refuse("a pack of that lot is not in stock")
        ctx.put_json("pack/" + pack, {"lot": lot, "status": status})

def build_used_key(material):
    return "used/%s/%s" % (material["supplier"], material["order"])

def make_lot_keys(args):
    keys = [write("made/" + args["lot"])]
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
        if type(material["quantity"]) != "int" or material["quantity"] <= 0:
            refuse("quantity must be a positive integer")
        if used + material["quantity"] > order["quantity"]:
            refuse("only %d units of %s remain" % (order["quantity"] - used, order["material"]))
        ctx.put_json(build_used_key(material), used + material["quantity"])
    ctx.put_json("made/" + args["lot"], args["materials"])

def commission_keys(args):
    return [read("made/" + args["lot"])] + declare_packs(args)

def commission(ctx, args):
    if ctx.get("made/" + args["lot"]) == None:
        refuse("this company has not made the lot")
    add_packs(ctx, args["lot"], args["packs"])

def pack_keys(args):
    return [write("case/" + args["case"]), write("dispatch/" + args["case"])] + declare_packs(args)

def pack(ctx, args):
    if ctx.get("case/" + args["case"]) != None:
        refuse("the case is already packed")
    if len(args["packs"]) > MAX_PACKS_PER_CASE:
        refuse("a case holds at most %d packs" % MAX_PACKS_PER_CASE)
    remove_packs(ctx, args["lot"], args["packs"], "packed")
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

def check_packed_case(ctx, args):
    """Requires that args describes a case that this company packed. Returns its dispatch record, which is empty while the case is here."""
    packs, dispatch = ctx.get_json("case/" + args["case"]), ctx.get_json("dispatch/" + args["case"])
    if packs == None:
        refuse("this company has not packed the case")
    if dispatch != None and dispatch.get("is_cancelled"):
        refuse("the case is cancelled")
    if dispatch == None or dispatch and "status" not in dispatch:
        refuse("a version of this contract without channels may have shipped the case")
    if sorted(args["packs"]) != sorted(packs) or any([ctx.get_json("pack/" + pack)["lot"] != args["lot"] for pack in packs]):
        refuse("the contents differ from the packed case")
    return dispatch

def ship_keys(args):
    return declare_case(args) + [send(args["receiver"], args["case"])] + [read("pack/" + pack) for pack in args["packs"]]

def ship(ctx, args):
    """Sends a packed case to the receiver's contract shipping, unless it already has. Returns "sent", or "shipped" once that has accepted it."""
    dispatch = check_packed_case(ctx, args)
    if not dispatch:
        dispatch = {"receiver": args["receiver"], "status": "sent"}
        ctx.put_json("dispatch/" + args["case"], dispatch)
        case = {"case": args["case"], "lot": args["lot"], "packs": args["packs"], "client": ctx.client, "override_reason": args.get("override_reason")}
        ctx.send(args["receiver"], args["case"], case)
    if dispatch["receiver"] != args["receiver"]:
        refuse("the case is already %s to %s" % (dispatch["status"], dispatch["receiver"]))
    return dispatch["status"]

def settle_case_keys(verdict):
    return [write("dispatch/" + verdict["name"])]

def settle_case(ctx, verdict):
    ctx.put_json("dispatch/" + verdict["name"], {"receiver": verdict["channel"], "status": "shipped"} if verdict["accepted"] else {})

on_verdict(settle_case)

def cancel_case_keys(args):
    return declare_case(args) + declare_packs(args)

def cancel_case(ctx, args):
    """Returns the packs of an unshipped case to stock."""
    dispatch = check_packed_case(ctx, args)
    if dispatch:
        refuse("the case is already %s to %s" % (dispatch["status"], dispatch["receiver"]))
    for pack in args["packs"]:
        ctx.put_json("pack/" + pack, {"lot": args["lot"], "status": "in_stock"})
    ctx.put_json("dispatch/" + args["case"], {"is_cancelled": True})

def unpack_keys(args):
    return [read("shipment/" + args["case"], args["sender"] + "+" + args["receiver"])] + declare_packs(args)

def unpack(ctx, args):
    shipment = get_shipment(ctx, args["case"], args["sender"], args["receiver"])
    if args["receiver"] != ctx.company or shipment == None or shipment["status"] != "received":
        refuse("this company has not received the case")
    add_packs(ctx, shipment["lot"], shipment["packs"])

def check_lot(ctx, args, override_key):
    """Requires a released lot, and a recent view of the recalls or else a reason, which it records.

    A contract cannot load another file, so shipping.star has a copy of this function.
    """
    status = ctx.get("lot/" + args["lot"], "all")
    if status != "released":
        refuse("the lot is " + (status or "not released"))
    heartbeat_time = ctx.get_json("heartbeat/time", "all")
    if heartbeat_time != None and abs(ctx.time - heartbeat_time) <= MAX_HEARTBEAT_AGE_SECONDS:
        return
    reason = args.get("override_reason")
    if type(reason) != "string" or not reason.strip():
        refuse(("a recall may be missing: the collection all has no heartbeat of the last %d s here. Check the connection " +
                "and that 'vaccine heartbeat' runs, or confirm the lot with the maker and pass override_reason") % MAX_HEARTBEAT_AGE_SECONDS)
    override = {"lot": args["lot"], "reason": reason, "client": ctx.client, "time": ctx.time, "heartbeat_time": heartbeat_time}
    ctx.put_json(override_key, override)
    ctx.emit("recall_check_overridden", override)

def dispense_keys(args):
    return [
        write("pack/" + args["pack"]),
        write("override/pack/" + args["pack"]),
        read("lot/" + args["lot"], "all"),
        read("heartbeat/time", "all"),
    ]

def dispense(ctx, args):
    if "pharmacist" not in ctx.roles:
        refuse("only a pharmacist dispenses")
    check_lot(ctx, args, "override/pack/" + args["pack"])
    remove_packs(ctx, args["lot"], [args["pack"]], "dispensed")
