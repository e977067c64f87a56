"""A library of the checks that several contracts make."""

MAX_HEARTBEAT_AGE_SECONDS = 60

def get_positive_integer(args, name):
    if type(args[name]) != "int" or args[name] <= 0:
        refuse("%s must be a positive integer" % name)
    return args[name]

def get_lot_status(ctx, lot):
    return ctx.get("lot/" + lot, "all") or "not released"

def has_recent_heartbeat(ctx):
    heartbeat_time = ctx.get_json("heartbeat/time", "all")
    return heartbeat_time != None and abs(ctx.time - heartbeat_time) <= MAX_HEARTBEAT_AGE_SECONDS

def check_lot(ctx, lot, client, override_reason, override_key):
    """Requires a released lot, and a recent view of the recalls or else an override_reason, which it records."""
    if get_lot_status(ctx, lot) != "released":
        refuse("the lot is " + get_lot_status(ctx, lot))
    if has_recent_heartbeat(ctx):
        return
    if type(override_reason) != "string" or not override_reason.strip():
        refuse(("a recall may be missing: the collection all has no heartbeat of the last %d s here. Check the connection " +
                "and that 'vaccine heartbeat' runs, or confirm the lot with the maker and pass override_reason") % MAX_HEARTBEAT_AGE_SECONDS)
    override = {"lot": lot, "reason": override_reason, "client": client, "time": ctx.time, "heartbeat_time": ctx.get_json("heartbeat/time", "all")}
    ctx.put_json(override_key, override)
    ctx.emit("recall_check_overridden", override)
