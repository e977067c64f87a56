"""The operation "order" of cordon bench: it validates and prices each line, pays the seller, and stores one JSON document."""

def place_keys(args):
    return [write(args["from"]), write(args["to"]), write("order/" + args["order"])]

def place(ctx, args):
    key = "order/" + args["order"]
    if ctx.get(key) != None:
        refuse("the order exists")
    lines, total = [], 0
    for index in range(args["lines"]):
        gtin = "0950600013%d" % (4000 + index)
        check = 0
        for position, digit in enumerate(gtin.elems()):
            check += int(digit) * (3 if position % 2 == 0 else 1)
        lines.append({"gtin": gtin, "check": check % 10, "quantity": 1, "price": 1})
        total += 1
    remaining = ctx.get_json(args["from"]) - total
    if remaining < 0:
        refuse("insufficient balance")
    received = ctx.get_json(args["to"]) + total
    ctx.put_json(args["from"], remaining)
    ctx.put_json(args["to"], received)
    ctx.put_json(key, {"buyer": args["from"], "seller": args["to"], "status": "placed", "lines": lines, "total": total})
    ctx.emit("placed", {"order": args["order"], "total": total})
    return [remaining, received]
