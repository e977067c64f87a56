"""Shipments of cases, in the collection SENDER+RECEIVER. A case enters only on the channel from the sender's inventory."""

PROTECTED_PREFIXES = ["shipment/", "override/case/"]
MAX_HEARTBEAT_AGE_SECONDS = 60

def check_lot(ctx, args, override_key):
    """Requires a released lot, and a recent view of the recalls or else a reason, which it records.

    A contract cannot load another file, so inventory.star has a copy of this function.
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
    override = {"lot": args["lot"], "reason": reason, "client": args["client"], "time": ctx.time, "heartbeat_time": heartbeat_time}
    ctx.put_json(override_key, override)
    ctx.emit("recall_check_overridden", override)

def accept_case_keys(message):
    case = message["data"]
    return [
        write("shipment/" + case["case"]),
        write("override/case/" + case["case"]),
        read("lot/" + case["lot"], "all"),
        read("heartbeat/time", "all"),
    ]

def accept_case(ctx, message):
    case = message["data"]
    if ctx.get("shipment/" + case["case"]) != None:
        refuse("the case is already shipped")
    check_lot(ctx, case, "override/case/" + case["case"])
    ctx.put_json("shipment/" + case["case"], {"lot": case["lot"], "packs": case["packs"], "status": "in_transit"})

on_message(accept_case)

def announce_keys(args):
    return [write("shipment/" + args["case"])]

def announce(ctx, args):
    """Accompanies the events of a shipped case, so that they are captured once."""
    shipment = ctx.get_json("shipment/" + args["case"])
    if ctx.company != ctx.collection.split("+")[0] or shipment == None:
        refuse("this company has not shipped the case")
    if shipment.get("is_announced"):
        refuse("the case is already shipped")
    shipment["is_announced"] = True
    ctx.put_json("shipment/" + args["case"], shipment)

def receive_keys(args):
    return [write("shipment/" + args["case"])]

def receive(ctx, args):
    """args holds what the receiver scanned."""
    key = "shipment/" + args["case"]
    shipment = ctx.get_json(key)
    if ctx.company != ctx.collection.split("+")[1]:
        refuse("only the receiver receives")
    if shipment == None or shipment["status"] != "in_transit":
        refuse("the case is not in transit")
    if args["lot"] != shipment["lot"] or sorted(args["packs"]) != sorted(shipment["packs"]):
        refuse("the contents differ from the shipment")
    shipment["status"] = "received"
    ctx.put_json(key, shipment)
