LOT = {"lot": "L1", "reason": "contamination"}
QUALITY = {"company": "maker", "role": "quality"}

def test_recall_is_final(t):
    t.call("release", LOT, **QUALITY)
    t.assert_equal(t.get("lot/L1"), "released")
    t.assert_equal(t.call("recall", LOT, **QUALITY).events, [("recalled", LOT)])
    t.assert_equal(t.expect_refusal("release", LOT, **QUALITY), "the lot is already recalled")

def test_recall_of_unknown_lot(t):
    t.assert_equal(t.expect_refusal("recall", LOT, **QUALITY), "the lot is not released")

def test_caller_is_checked(t):
    for function in ["release", "recall"]:
        t.assert_contains(t.expect_refusal(function, LOT, company = "maker", role = "sales"), "quality role")
        t.assert_contains(t.expect_refusal(function, LOT, company = "hospital-a", role = "quality"), "quality role")

def test_heartbeat_records_the_block_time(t):
    t.call("record_heartbeat", {"time": 9999}, company = "hospital-a", time = 1000)
    t.assert_equal(t.get_json("heartbeat/time"), 1000)

def test_quality_may_be_any_of_several_roles(t):
    t.call("release", LOT, company = "maker", role = ["staff", "quality"])
    t.assert_equal(t.get("lot/L1"), "released")

def test_certificate_is_final(t):
    certificate = {"lot": "L1", "sha256": "ab"}
    t.put_json("certificate/L1", {"sha256": "cd"})
    t.assert_contains(t.expect_refusal("certify", certificate, **QUALITY), "another digest")
    t.put_json("certificate/L1", {"sha256": "ab"})
    t.assert_contains(t.expect_refusal("certify", certificate, company = "hospital-a", role = "quality"), "quality role")
    t.call("certify", certificate, **QUALITY)
    t.assert_contains(t.expect_refusal("certify", certificate, **QUALITY), "already certified")
