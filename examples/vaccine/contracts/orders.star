"""Purchase orders, in the collection of the maker and one supplier."""

load("checks.star", "get_positive_integer")

PROTECTED_PREFIXES = ["order/"]

def place_keys(args):
    return [write("order/" + args["order"]), read("price/" + args["material"])]

def place(ctx, args):
    key = "order/" + args["order"]
    if ctx.company != "maker":
        refuse("only the maker places orders")
    quantity, price, listed_price = get_positive_integer(args, "quantity"), get_positive_integer(args, "price"), ctx.get("price/" + args["material"])
    if listed_price not in (None, str(price)):
        refuse("the listed price is " + listed_price)
    if ctx.get(key) != None:
        refuse("the order already exists")
    ctx.put_json(key, {"material": args["material"], "quantity": quantity, "price": price})

def deliver_keys(args):
    return [write("order/" + args["order"])]

def deliver(ctx, args):
    key = "order/" + args["order"]
    order = ctx.get_json(key)
    if ctx.company == "maker":
        refuse("only the supplier delivers")
    if order == None or "lot" in order:
        refuse("the order is not open")
    order["lot"] = args["lot"]
    ctx.put_json(key, order)
