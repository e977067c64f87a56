"""Scarce doses that hospitals reserve, first come, first served.

Calls execute in the collection's order, so concurrent reservations need no lock and no retry.
"""

load("checks.star", "get_positive_integer")

PROTECTED_PREFIXES = ["allocation/", "reservation/"]

def offer_keys(args):
    return [write("allocation/" + args["allocation"])]

def offer(ctx, args):
    key = "allocation/" + args["allocation"]
    if ctx.company != "maker":
        refuse("only the maker offers doses")
    if ctx.get(key) != None:
        refuse("the allocation already exists")
    ctx.put_json(key, {"remaining": get_positive_integer(args, "doses"), "reserved": {}})

def build_reservation_key(args):
    if type(args.get("reservation")) != "string" or not args["reservation"]:
        refuse("reservation must be a non-empty string that identifies the request")
    return "reservation/" + json.encode([args["allocation"], args["reservation"]])

def reserve_keys(args):
    return [write("allocation/" + args["allocation"]), write(build_reservation_key(args))]

def reserve(ctx, args):
    """Reserves once per company, allocation and reservation ID. A repetition succeeds and changes nothing."""
    key, doses = "allocation/" + args["allocation"], get_positive_integer(args, "doses")
    allocation = ctx.get_json(key)
    if not ctx.company.startswith("hospital-"):
        refuse("only hospitals reserve doses")
    if allocation == None:
        refuse("the allocation does not exist")
    doses_by_company = ctx.get_json(build_reservation_key(args)) or {}
    if ctx.company in doses_by_company:
        if doses_by_company[ctx.company] != doses:
            refuse("the reservation already exists with %d doses" % doses_by_company[ctx.company])
        return
    if doses > allocation["remaining"]:
        refuse("only %d doses remain" % allocation["remaining"])
    allocation["remaining"] -= doses
    allocation["reserved"][ctx.company] = allocation["reserved"].get(ctx.company, 0) + doses
    ctx.put_json(key, allocation)
    doses_by_company[ctx.company] = doses
    ctx.put_json(build_reservation_key(args), doses_by_company)
