"""A company's packs, in its private collection.

A pack enters by commission or unpack, and leaves once, by pack or dispense. The
rules read shared collections, whose other members do not see these calls.
"""

PROTECTED_PREFIXES = ["pack/", "case/", "made/", "used/", "override/pack/"]
MAX_HEARTBEAT_AGE_SECONDS = 60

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
    if ctx.get("made/" + args["lot"]) != None:
        refuse("the lot already exists")
    if not args["materials"]:
        refuse("a lot needs raw materials")
    for material in args["materials"]:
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
    return [write("case/" + args["case"])] + declare_packs(args)

def pack(ctx, args):
    if ctx.get("case/" + args["case"]) != None:
        refuse("the case is already packed")
    remove_packs(ctx, args["lot"], args["packs"], "packed")
    ctx.put_json("case/" + args["case"], args["packs"])

def unpack_keys(args):
    return [read("shipment/" + args["case"], args["sender"] + "+" + args["receiver"])] + declare_packs(args)

def unpack(ctx, args):
    shipment = ctx.get_json("shipment/" + args["case"], args["sender"] + "+" + args["receiver"])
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
    if ctx.role != "pharmacist":
        refuse("only a pharmacist dispenses")
    check_lot(ctx, args, "override/pack/" + args["pack"])
    remove_packs(ctx, args["lot"], [args["pack"]], "dispensed")
