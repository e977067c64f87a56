"""The status of each vaccine lot, in the collection of all companies. Every other collection can read it."""

PROTECTED_PREFIXES = ["lot/", "heartbeat/", "certified/"]

def require_quality_role(ctx):
    # Each company names its own roles, so the role alone proves nothing.
    if ctx.company != "maker" or "quality" not in ctx.roles:
        refuse("only the maker's quality role certifies, releases or recalls a lot")

def certify_keys(args):
    return [write("certified/" + args["lot"]), read("certificate/" + args["lot"])]

def certify(ctx, args):
    """Records the digest of the file certificate/LOT, whose record is its manifest."""
    require_quality_role(ctx)
    if ctx.get("certified/" + args["lot"]) != None:
        refuse("the lot is already certified")
    if (ctx.get_json("certificate/" + args["lot"]) or {}).get("sha256") != args["sha256"]:
        refuse("the stored certificate has another digest")
    ctx.put("certified/" + args["lot"], args["sha256"])

def release_keys(args):
    return [write("lot/" + args["lot"])]

def release(ctx, args):
    require_quality_role(ctx)
    key = "lot/" + args["lot"]
    if ctx.get(key) != None:
        refuse("the lot is already " + ctx.get(key))
    ctx.put(key, "released")

def recall_keys(args):
    return [write("lot/" + args["lot"])]

def recall(ctx, args):
    require_quality_role(ctx)
    key = "lot/" + args["lot"]
    if ctx.get(key) != "released":
        refuse("the lot is " + (ctx.get(key) or "not released"))
    ctx.put(key, "recalled")
    ctx.emit("recalled", {"lot": args["lot"], "reason": args["reason"]})

def record_heartbeat_keys(args):
    return [write("heartbeat/time")]

def record_heartbeat(ctx, args):
    """Records the block time. A reader that sees it also sees every earlier recall, so any member may call this."""
    ctx.put_json("heartbeat/time", ctx.time)
