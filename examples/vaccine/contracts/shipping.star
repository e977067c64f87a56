"""Shipments of cases, in the collection SENDER+RECEIVER."""

PROTECTED_PREFIXES = ["shipment/", "override/case/"]
MAX_HEARTBEAT_AGE_SECONDS = 60
CANCELLED = {"status": "cancelled"}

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
    override = {"lot": args["lot"], "reason": reason, "client": ctx.client, "time": ctx.time, "heartbeat_time": heartbeat_time}
    ctx.put_json(override_key, override)
    ctx.emit("recall_check_overridden", override)

def ship_keys(args):
    return [
        write("shipment/" + args["case"]),
        write("override/case/" + args["case"]),
        read("lot/" + args["lot"], "all"),
        read("heartbeat/time", "all"),
    ]

def ship(ctx, args):
    key = "shipment/" + args["case"]
    if ctx.company != ctx.collection.split("+")[0]:
        refuse("only the sender ships")
    if ctx.get(key) != None:
        refuse("the case is cancelled" if ctx.get_json(key) == CANCELLED else "the case is already shipped")
    check_lot(ctx, args, "override/case/" + args["case"])

    # This collection cannot read the sender's inventory. The digest stops a mistaken call, but a client can compute it.
    if args.get("dispatch") != sha256(json.encode([ctx.collection, args["case"], args["lot"], sorted(args["packs"])])):
        refuse("dispatch must be the result of inventory.dispatch_case for this case and receiver")
    ctx.put_json(key, {"lot": args["lot"], "packs": args["packs"], "status": "in_transit"})

def cancel_shipment_keys(args):
    return [write("shipment/" + args["case"])]

def cancel_shipment(ctx, args):
    """Makes every later ship of the case fail, including one that is pending. It is idempotent."""
    key = "shipment/" + args["case"]
    if ctx.company != ctx.collection.split("+")[0]:
        refuse("only the sender cancels")
    if ctx.get_json(key) not in [None, CANCELLED]:
        refuse("the case is already shipped")
    ctx.put_json(key, CANCELLED)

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
