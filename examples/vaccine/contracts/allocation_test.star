def build_args(doses):
    return {"allocation": "week-1", "reservation": "request-%d" % doses, "doses": doses}

def test_never_over_allocated(t):
    t.call("offer", build_args(100), company = "maker")
    t.call("reserve", build_args(60), company = "hospital-a")
    t.assert_equal(t.expect_refusal("reserve", build_args(41), company = "hospital-b"), "only 40 doses remain")
    t.call("reserve", build_args(30), company = "hospital-b")
    t.call("reserve", build_args(10), company = "hospital-a")
    t.assert_equal(t.get_json("allocation/week-1"), {"remaining": 0, "reserved": {"hospital-a": 70, "hospital-b": 30}})

def test_invalid_calls(t):
    t.assert_contains(t.expect_refusal("reserve", build_args(1), company = "hospital-a"), "does not exist")
    t.assert_contains(t.expect_refusal("offer", build_args(1), company = "hospital-a"), "only the maker")
    t.call("offer", build_args(100), company = "maker")
    t.assert_contains(t.expect_refusal("offer", build_args(1), company = "maker"), "already exists")
    t.assert_contains(t.expect_refusal("reserve", build_args(1), company = "maker"), "only hospitals")
    t.assert_contains(t.expect_refusal("reserve", build_args(-5), company = "hospital-a"), "positive integer")

def test_repeated_reservation_counts_once(t):
    t.call("offer", build_args(100), company = "maker")
    for company in ["hospital-a", "hospital-a", "hospital-b", "hospital-a", "hospital-b"]:
        t.call("reserve", build_args(40), company = company)
    t.assert_contains(t.expect_refusal("reserve", dict(build_args(40), doses = 5), company = "hospital-a"), "exists with 40 doses")
    t.assert_equal(t.get_json("allocation/week-1"), {"remaining": 20, "reserved": {"hospital-a": 40, "hospital-b": 40}})
