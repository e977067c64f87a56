"""Stock that leaves first expired, first out. The caller names only the product, and the contract chooses the lots."""

load("checks.star", "get_doses", "is_recalled")

PROTECTED_PREFIXES = ["queue/", "remaining/", "allocation/"]

def receive_keys(args):
    return [write("remaining/" + args["lot"]), write_under("queue/")]

def receive(ctx, args):
    if ctx.get("remaining/" + args["lot"]) != None:
        refuse("the lot is already received")
    ctx.put_json("remaining/" + args["lot"], get_doses(args))
    ctx.sorted_set("queue/" + args["product"]).add((args["expiry"], args["lot"]))

def allocate_keys(args):
    return [write("allocation/" + args["order"]), write_under("queue/"), write_under("remaining/"), read_under("recall/", "all")]

def allocate(ctx, args):
    if ctx.get("allocation/" + args["order"]) != None:
        refuse("the order is already allocated")
    queue, missing, picks = ctx.sorted_set("queue/" + args["product"]), get_doses(args), {}
    for expiry, lot in queue.range(ctx.timestamp[:10]):
        if is_recalled(ctx, lot):
            continue
        doses = ctx.get_json("remaining/" + lot)
        picks[lot] = min(doses, missing)
        ctx.put_json("remaining/" + lot, doses - picks[lot])
        if picks[lot] == doses:
            queue.remove((expiry, lot))
        missing -= picks[lot]
        if missing == 0:
            ctx.put_json("allocation/" + args["order"], picks)
            return picks
    refuse("the stock is %d doses short" % missing)
