"""A library of checks that contracts share."""

def get_doses(args):
    if type(args["doses"]) != "int" or args["doses"] <= 0:
        refuse("doses must be a positive integer")
    return args["doses"]

def is_recalled(ctx, lot):
    return ctx.get("recall/" + lot, "all") != None
