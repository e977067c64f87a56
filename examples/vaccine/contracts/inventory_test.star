MATERIAL = {"supplier": "supplier-a", "order": "1", "lot": "R1", "quantity": 6}
LOT = {"lot": "L1", "expiry": "2031-01-31", "materials": [MATERIAL]}
CASE = {"case": "C1", "lot": "L1", "packs": ["P1", "P2"], "sender": "distributor-a", "receiver": "hospital-a"}
DOSE = {"pack": "P1"}
NOW = 1893456000  # the default time of t.call

def deliver_material(t):
    t.put_json("order/1", {"material": "antigen", "quantity": 10, "lot": "R1"}, collection = "maker+supplier-a")

def put_shipment(t, status):
    t.put_json("shipment/C1", {"lot": "L1", "expiry": "2031-01-31", "packs": ["P1", "P2"], "status": status}, collection = "distributor-a+hospital-a")

def stock_hospital(t):
    put_shipment(t, "received")
    t.call("unpack", CASE, company = "hospital-a")
    t.put("lot/L1", "released", collection = "all")
    t.put_json("heartbeat/time", NOW, collection = "all")

def test_lot_needs_delivered_material(t):
    t.assert_contains(t.expect_refusal("make_lot", dict(LOT, materials = []), company = "maker"), "needs raw materials")
    t.assert_contains(t.expect_refusal("make_lot", LOT, company = "maker"), "has not delivered")
    t.put_json("order/1", {"material": "antigen", "quantity": 10}, collection = "maker+supplier-a")
    t.assert_contains(t.expect_refusal("make_lot", LOT, company = "maker"), "has not delivered")

def test_material_is_used_once(t):
    deliver_material(t)
    t.call("make_lot", LOT, company = "maker")
    t.assert_contains(t.expect_refusal("make_lot", LOT, company = "maker"), "already exists")
    second = dict(LOT, lot = "L2")
    t.assert_equal(t.expect_refusal("make_lot", second, company = "maker"), "only 4 units of antigen remain")
    t.assert_contains(t.expect_refusal("make_lot", dict(second, materials = [dict(MATERIAL, quantity = -6)]), company = "maker"), "positive integer")

def test_pack_enters_one_case(t):
    t.assert_contains(t.expect_refusal("commission", CASE), "has not made")
    deliver_material(t)
    t.call("make_lot", LOT, company = "maker")
    t.call("commission", CASE)
    t.call("pack", dict(CASE, packs = ["P1"]))
    t.assert_contains(t.expect_refusal("pack", dict(CASE, packs = ["P2"])), "already packed")
    t.assert_contains(t.expect_refusal("pack", dict(CASE, case = "C2")), "not in stock")

def test_pack_is_not_counted_twice(t):
    deliver_material(t)
    t.assert_contains(t.expect_refusal("make_lot", dict(LOT, expiry = "31.01.2031"), company = "maker"), "must be a date")
    t.call("make_lot", LOT, company = "maker")
    t.assert_contains(t.expect_refusal("commission", dict(CASE, packs = ["P1", "P1"])), "already known")
    t.call("commission", CASE)
    t.assert_contains(t.expect_refusal("pack", dict(CASE, packs = ["P1", "P1"])), "not in stock")

def test_lot_that_expires_first_leaves_first(t):
    deliver_material(t)
    for number, expiry, status in [("old", "2029-12-31", "released"), ("bad", "2030-02-01", "recalled"), ("A", "2030-03-01", "released"), ("B", "2030-04-01", "released")]:
        lot = "G/10/" + number
        t.call("make_lot", {"lot": lot, "expiry": expiry, "materials": [dict(MATERIAL, quantity = 1)]}, company = "maker")
        t.call("commission", {"lot": lot, "packs": [number + "1", number + "2", number + "3"]})
        t.put("lot/" + lot, status, collection = "all")
    later = {"case": "C2", "lot": "G/10/B", "packs": ["B1"]}
    t.assert_equal(t.expect_refusal("pack", later), "lot G/10/A expires first, on 2030-03-01")
    t.assert_equal(t.call("pick", {"product": "G", "count": 2}).value, {"lot": "G/10/A", "packs": ["A1", "A2"]})
    t.call("pack", dict(t.call("pick", {"product": "G", "count": 9}).value, case = "C1"))
    t.call("pack", later)
    t.call("cancel_case", {"case": "C1"})
    t.assert_equal(t.call("pick", {"product": "G", "count": 9}).value["packs"], ["A1", "A2", "A3"])

def test_verification(t):
    t.assert_equal(t.call("verify", DOSE).value, {})
    stock_hospital(t)
    expected = {"lot": "L1", "status": "in_stock", "lot_status": "released", "expiry": "2031-01-31", "has_recent_heartbeat": True}
    t.assert_equal(t.call("verify", DOSE).value, expected)

def test_unpack_needs_a_received_case(t):
    put_shipment(t, "in_transit")
    t.assert_contains(t.expect_refusal("unpack", CASE, company = "hospital-a"), "has not received")
    stock_hospital(t)
    t.assert_contains(t.expect_refusal("unpack", CASE, company = "distributor-a"), "has not received")
    t.assert_contains(t.expect_refusal("unpack", CASE, company = "hospital-a"), "already known")

def test_pharmacist_dispenses_a_pack_once(t):
    stock_hospital(t)
    t.assert_contains(t.expect_refusal("dispense", DOSE), "only a pharmacist")
    t.call("dispense", DOSE, role = ["staff", "pharmacist"])
    t.assert_contains(t.expect_refusal("dispense", DOSE, role = "pharmacist"), "not in stock")

def test_recall_blocks_dispensing(t):
    stock_hospital(t)
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_refusal("dispense", DOSE, role = "pharmacist"), "the lot is recalled")

    # Naming another, released lot does not avoid the recall.
    t.put("lot/L2", "released", collection = "all")
    t.assert_contains(t.expect_refusal("dispense", dict(DOSE, lot = "L2"), role = "pharmacist"), "recalled")

def test_stale_recalls_block_the_step(t):
    stock_hospital(t)
    for time in [NOW + 61, NOW - 61]:
        for reason in [None, " ", True]:
            args = dict(DOSE, override_reason = reason)
            t.assert_contains(t.expect_refusal("dispense", args, time = time, role = "pharmacist"), "a recall may be missing")
    t.assert_equal(t.call("dispense", DOSE, time = NOW + 60, role = "pharmacist").events, [])

def test_override_is_recorded_and_skips_no_known_recall(t):
    stock_hospital(t)
    args = dict(DOSE, override_reason = "confirmed by phone")
    t.put("lot/L1", "recalled", collection = "all")
    t.assert_equal(t.expect_refusal("dispense", args, time = NOW + 61, role = "pharmacist"), "the lot is recalled")
    t.put("lot/L1", "released", collection = "all")
    events = t.call("dispense", args, time = NOW + 61, client = "ana", role = "pharmacist").events
    expected = {"lot": "L1", "reason": "confirmed by phone", "client": "ana", "time": NOW + 61, "heartbeat_time": NOW}
    t.assert_equal(events, [("recall_check_overridden", expected)])
    t.assert_equal(t.get_json("override/pack/P1"), expected)

def test_unprotected_order_is_not_trusted(t):
    t.put_json("order/1", {"material": "antigen", "quantity": 10, "lot": "R1"}, collection = "maker+distributor-a")
    forged = dict(LOT, materials = [dict(MATERIAL, supplier = "distributor-a")])
    t.assert_contains(t.expect_refusal("make_lot", forged, company = "maker"), "not a supplier")

def test_unprotected_shipment_is_not_trusted(t):
    t.put_json("shipment/C1", {"lot": "L1", "packs": ["P1", "P2"], "status": "received"}, collection = "maker+supplier-a")
    forged = dict(CASE, sender = "maker", receiver = "supplier-a")
    t.assert_contains(t.expect_refusal("unpack", forged, company = "supplier-a"), "receives no cases")

def test_supplier_cannot_use_delivered_material(t):
    deliver_material(t)
    t.assert_contains(t.expect_refusal("make_lot", LOT, company = "supplier-a"), "only the maker")

OUTGOING = dict(CASE, sender = "maker", receiver = "distributor-a")

def pack_case(t):
    deliver_material(t)
    t.call("make_lot", LOT, company = "maker")
    t.call("commission", OUTGOING)
    t.call("pack", OUTGOING)

def require_case_gone(t, status):
    repeated = t.call("ship", OUTGOING)
    t.assert_equal((repeated.value, repeated.messages), (status, []))
    for function in ["cancel_case", "ship"]:
        t.assert_equal(t.expect_refusal(function, dict(OUTGOING, receiver = "distributor-b")), "the case is already %s to distributor-a" % status)

def test_case_leaves_once(t):
    pack_case(t)
    t.assert_equal(t.call("ship", OUTGOING).messages[0][2]["packs"], CASE["packs"])
    require_case_gone(t, "sent")
    t.settle("distributor-a", "C1", accepted = True)
    require_case_gone(t, "shipped")

def test_rejected_case_can_return_to_stock(t):
    pack_case(t)
    t.call("ship", OUTGOING)
    t.settle("distributor-a", "C1", accepted = False)
    t.call("cancel_case", OUTGOING)
    t.call("pack", dict(OUTGOING, case = "C2"))
    for function in ["cancel_case", "ship"]:
        t.assert_equal(t.expect_refusal(function, OUTGOING), "the case is cancelled")

def test_case_that_an_earlier_version_may_have_shipped_stays_out_of_stock(t):
    t.put_json("case/C1", CASE["packs"])
    for _ in range(2):
        for function in ["cancel_case", "ship"]:
            t.assert_contains(t.expect_refusal(function, OUTGOING), "may have shipped")
        t.put_json("dispatch/C1", {"receiver": "distributor-b"})
