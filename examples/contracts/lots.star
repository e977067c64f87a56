"""Lots that move between collections. Add a line from 'cordon channel create' for each neighbor."""

PROTECTED_PREFIXES = ["held/"]

def produce_keys(args):
    return [write("held/" + args["lot"])]

def produce(ctx, args):
    if not ctx.company.startswith("maker"):
        refuse("only a maker produces lots")
    if ctx.get("held/" + args["lot"]) != None:
        refuse("the lot is already known")
    ctx.put_json("held/" + args["lot"], {"status": "here", "doses": args["doses"]})

def ship_keys(args):
    return [write("held/" + args["lot"]), send(args["channel"], args["lot"])]

def ship(ctx, args):
    lot = ctx.get_json("held/" + args["lot"])
    if lot == None or lot["status"] != "here":
        refuse("the lot is not here")
    ctx.put_json("held/" + args["lot"], {"status": "in_transit"})
    ctx.send(args["channel"], args["lot"], {"lot": args["lot"], "doses": lot["doses"]})

def receive_keys(message):
    return [write("held/" + message["data"]["lot"])]

def receive(ctx, message):
    key = "held/" + message["data"]["lot"]
    if ctx.get_json(key) not in [None, {"status": "gone"}]:
        refuse("a lot with that number is already here")
    ctx.put_json(key, {"status": "here", "doses": message["data"]["doses"]})

def settle_keys(verdict):
    return [write("held/" + verdict["name"])]

def settle(ctx, verdict):
    lot = {"status": "gone"} if verdict["accepted"] else {"status": "here", "doses": verdict["data"]["doses"]}
    ctx.put_json("held/" + verdict["name"], lot)

on_message(receive)
on_verdict(settle)
