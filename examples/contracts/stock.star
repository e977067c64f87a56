"""Stock that only this contract can change, and that cannot move once the recall of its lot has arrived."""

PROTECTED_PREFIXES = ["stock/"]

def build_key(lot, site):
    return "stock/%s/%s" % (lot, site)

def get_doses(args):
    doses = args["doses"]
    if type(doses) != "int" or doses <= 0:
        refuse("doses must be a positive integer")
    return doses

def receive_keys(args):
    return [write(build_key(args["lot"], args["site"]))]

def receive(ctx, args):
    key = build_key(args["lot"], args["site"])
    stock = (ctx.get_json(key) or 0) + get_doses(args)
    ctx.put_json(key, stock)
    return stock

def move_keys(args):
    return [
        write(build_key(args["lot"], args["from"])),
        write(build_key(args["lot"], args["to"])),
        read("recall/" + args["lot"], "all"),
    ]

def move(ctx, args):
    doses, lot = get_doses(args), args["lot"]
    if ctx.get("recall/" + lot, "all") != None:
        refuse("lot %s is recalled" % lot)
    source, destination = build_key(lot, args["from"]), build_key(lot, args["to"])
    remaining = (ctx.get_json(source) or 0) - doses
    if remaining < 0:
        refuse("%s is %d doses short" % (args["from"], -remaining))
    ctx.put_json(source, remaining)
    ctx.put_json(destination, (ctx.get_json(destination) or 0) + doses)
    ctx.emit("moved", {"lot": lot, "doses": doses, "by": ctx.company})
    return {"remaining": ctx.get_json(source)}
