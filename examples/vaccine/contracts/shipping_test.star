CASE = {"case": "C1", "lot": "L1", "packs": ["P1", "P2"], "client": "ana"}
CHANNEL = "distributor-a"
SENDER = {"company": "maker", "collection": "maker+distributor-a"}
RECEIVER = dict(SENDER, company = "distributor-a")
NOW = 1893456000  # the default time of t.call

def release_lot(t):
    t.put("lot/L1", "released", collection = "all")
    t.put_json("heartbeat/time", NOW, collection = "all")

def ship_case(t):
    release_lot(t)
    t.receive(CHANNEL, CASE)

def test_case_is_shipped_and_received_once(t):
    t.assert_contains(t.expect_refusal("receive", CASE, **RECEIVER), "not in transit")
    t.assert_contains(t.expect_refusal("announce", CASE, **SENDER), "has not shipped")
    ship_case(t)
    t.assert_contains(t.expect_rejection(CHANNEL, CASE), "already shipped")
    t.call("announce", CASE, **SENDER)
    t.assert_contains(t.expect_refusal("announce", CASE, **SENDER), "already shipped")
    t.call("receive", dict(CASE, packs = ["P2", "P1"]), **RECEIVER)
    t.assert_contains(t.expect_refusal("receive", CASE, **RECEIVER), "not in transit")

def test_only_released_lots_ship(t):
    t.assert_equal(t.expect_rejection(CHANNEL, CASE), "the lot is not released")
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_rejection(CHANNEL, CASE), "the lot is recalled")

def test_contents_are_checked(t):
    ship_case(t)
    for scanned in [dict(CASE, packs = ["P1"]), dict(CASE, lot = "L2")]:
        t.assert_contains(t.expect_refusal("receive", scanned, **RECEIVER), "contents differ")
        t.assert_contains(t.expect_refusal("announce", scanned, **SENDER), "contents differ")

def test_caller_is_checked(t):
    ship_case(t)
    t.assert_contains(t.expect_refusal("announce", CASE, **RECEIVER), "has not shipped")
    t.assert_contains(t.expect_refusal("receive", CASE, **SENDER), "only the receiver")

def test_stale_recalls_block_the_step(t):
    release_lot(t)
    for time in [NOW + 61, NOW - 61]:
        for reason in [None, " ", True]:
            t.assert_contains(t.expect_rejection(CHANNEL, dict(CASE, override_reason = reason), time = time), "a recall may be missing")
    t.assert_equal(t.receive(CHANNEL, CASE, time = NOW + 60).events, [])

def test_override_is_recorded_and_skips_no_known_recall(t):
    release_lot(t)
    case = dict(CASE, override_reason = "confirmed by phone")
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_rejection(CHANNEL, case, time = NOW + 61), "the lot is recalled")
    t.put("lot/L1", "released", collection = "all")
    events = t.receive(CHANNEL, case, time = NOW + 61).events
    expected = {"lot": "L1", "reason": "confirmed by phone", "client": "ana", "time": NOW + 61, "heartbeat_time": NOW}
    t.assert_equal(events, [("recall_check_overridden", expected)])
    t.assert_equal(t.get_json("override/case/C1"), expected)

def test_no_client_ships_a_case_that_is_still_in_stock(t):
    release_lot(t)
    t.assert_contains(t.expect_failure("accept_case", {"data": CASE}, **SENDER), "no entry point")
