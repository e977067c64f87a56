"""An order, from its placement to its payment."""

PROTECTED_PREFIXES = ["order/"]

# Each step has the party that takes it, and the status that it requires.
STEPS = {
    "shipped": ("seller", "placed"),
    "received": ("buyer", "shipped"),
    "invoiced": ("seller", "received"),
    "paid": ("buyer", "invoiced"),
}

def place_keys(args):
    return [write("order/" + args["id"])]

def place(ctx, args):
    if ctx.get("order/" + args["id"]) != None:
        refuse("the order exists")
    if type(args["cents"]) != "int" or args["cents"] <= 0:
        refuse("cents is not a positive integer")
    ctx.put_json("order/" + args["id"], {"status": "placed", "buyer": ctx.company, "seller": args["seller"], "cents": args["cents"]})
    ctx.emit("placed", args["id"])

def advance_keys(args):
    return place_keys(args)

def advance(ctx, args):
    order = ctx.get_json("order/" + args["id"])
    party, required_status = STEPS[args["status"]]
    if order == None or order["status"] != required_status:
        refuse("the order's status is not " + required_status)
    if order[party] != ctx.company:
        refuse("only the %s takes this step" % party)
    order["status"] = args["status"]
    ctx.put_json("order/" + args["id"], order)
    ctx.emit(args["status"], args["id"])
