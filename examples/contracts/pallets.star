"""Pallets that ship with all of their units. The caller names only the pallet, and the contract finds the rest."""

PROTECTED_PREFIXES = ["pallet/", "unit/"]

def pack_keys(args):
    return [write("pallet/" + args["pallet"])] + [write("unit/" + unit) for unit in args["units"]]

def pack(ctx, args):
    if ctx.get("pallet/" + args["pallet"]) != None:
        refuse("the pallet exists")
    for unit in args["units"]:
        if ctx.get("unit/" + unit) != None:
            refuse("unit %s is already packed" % unit)
        ctx.put("unit/" + unit, ctx.company)
    ctx.put_json("pallet/" + args["pallet"], args["units"])

def ship_keys(args):
    return [write("pallet/" + args["pallet"]), write_under("unit/")]

def ship(ctx, args):
    units = ctx.get_json("pallet/" + args["pallet"]) or refuse("no such pallet")
    for unit in units:
        if ctx.get("unit/" + unit) != ctx.company:
            refuse("unit %s is another company's" % unit)
        ctx.put("unit/" + unit, args["to"])
    return len(units)
