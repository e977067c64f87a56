"""An append-only store of EPCIS events, in every collection. The package eventstore is its client.

    epcis/event/NAME           an event; NAME is COMPANY/EVENT_ID
    epcis/index/{DIGEST}/NAME  the event names the identifier with that digest
    epcis/base/BASE            an event adds link attributes or an error declaration to the event with the name BASE
    epcis/part/SHA256          a part of an event that is too large for one record

A company writes only under its own name, so it cannot forge or preempt a partner's events.
"""

PROTECTED_PREFIXES = ["epcis/"]

def list_index_keys(args):
    return ["epcis/index/{%s}/%s" % (digest, args["name"]) for digest in args["digests"]]

def index_keys(args):
    return [write(key) for key in list_index_keys(args)]

def index(ctx, args):
    if not args["name"].startswith(ctx.company + "/"):
        refuse("name must start with the caller's company")
    if not all([digest.isalnum() for digest in args["digests"]]):
        refuse("digests must be alphanumeric")
    for key in list_index_keys(args):
        if ctx.get(key) == None:
            ctx.put(key, "")

def capture_keys(args):
    keys = [write("epcis/event/" + args["name"])] + index_keys(args)
    if "base" not in args:
        return keys
    if args["base"] == args["name"]:
        return keys + [read("epcis/base/" + args["base"])]
    return keys + [write("epcis/base/" + args["base"]), read("epcis/event/" + args["base"])]

def record_base(ctx, name, base):
    """Returns whether an event other than name has the same base."""
    if not base.startswith(ctx.company + "/"):
        refuse("base must start with the caller's company")
    if ctx.get("epcis/base/" + base) != None:
        return True
    if base == name:
        return False
    ctx.put("epcis/base/" + base, "")
    return ctx.get("epcis/event/" + base) != None

def capture(ctx, args):
    """Returns whether the event is new. The first text of an event is final.

    If another event has the optional args["base"], a new one may be its copy, and the result is args["name"].
    """
    index(ctx, args)
    key = "epcis/event/" + args["name"]
    is_new = ctx.get(key) == None
    if is_new:
        ctx.put(key, args["record"])
        if "base" in args and record_base(ctx, args["name"], args["base"]):
            return args["name"]
    return is_new

def put_part_keys(text):
    return [write("epcis/part/" + sha256(text))]

def put_part(ctx, text):
    key = "epcis/part/" + sha256(text)
    if ctx.get(key) == None:
        ctx.put(key, text)
