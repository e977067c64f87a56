"""Shipments of cases, in the collection SENDER+RECEIVER. A case enters only on the channel from the sender's inventory."""

load("checks.star", "check_lot")

PROTECTED_PREFIXES = ["shipment/", "override/case/"]

def check_contents(shipment, args):
    if args["lot"] != shipment["lot"] or sorted(args["packs"]) != sorted(shipment["packs"]):
        refuse("the contents differ from the shipment")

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
    check_lot(ctx, case["lot"], case["client"], case.get("override_reason"), "override/case/" + case["case"])
    ctx.put_json("shipment/" + case["case"], {"lot": case["lot"], "expiry": case.get("expiry"), "packs": case["packs"], "status": "in_transit"})

on_message(accept_case)

def announce_keys(args):
    return [write("shipment/" + args["case"])]

def announce(ctx, args):
    """Accompanies the events of a shipped case, so that they are captured once. args holds the contents that they describe."""
    shipment = ctx.get_json("shipment/" + args["case"])
    if ctx.company != ctx.collection.split("+")[0] or shipment == None:
        refuse("this company has not shipped the case")
    if shipment.get("is_announced"):
        refuse("the case is already shipped")
    check_contents(shipment, args)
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
    check_contents(shipment, args)
    shipment["status"] = "received"
    ctx.put_json(key, shipment)
