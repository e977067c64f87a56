EVENT = {"name": "maker/e1", "digests": ["d1", "d2"], "record": "first"}

def test_first_text_is_final(t):
    t.assert_equal(t.call("capture", EVENT, company = "maker").value, True)
    t.assert_equal(t.call("capture", dict(EVENT, record = "second"), company = "maker").value, False)
    t.assert_equal(t.get("epcis/event/maker/e1"), "first")
    t.assert_equal(t.get("epcis/index/{d2}/maker/e1"), "")

def test_author_cannot_be_forged(t):
    for function in ["capture", "index"]:
        t.assert_contains(t.expect_refusal(function, EVENT, company = "distributor-a"), "caller's company")
    forged = {"name": "distributor-a/e1", "digests": ["d1}/maker"]}
    t.assert_contains(t.expect_refusal("index", forged, company = "distributor-a"), "alphanumeric")

def test_largest_calls_fit_the_limits(t):
    t.call("capture", dict(EVENT, digests = [str(index) for index in range(200)], record = "x" * (128 << 10)), company = "maker")
    t.call("put_part", "<" * (128 << 10))

def test_part_is_named_by_its_content(t):
    t.call("put_part", "abc")
    t.assert_equal(t.get("epcis/part/ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"), "abc")

def test_event_with_a_known_base_returns_its_name(t):
    for base, first, second in [("a", "a", "a1"), ("b", "b1", "b"), ("c", "c1", "c2")]:
        for name, expected in [(first, True), (second, "maker/" + second), (second, False)]:
            args = dict(EVENT, name = "maker/" + name, base = "maker/" + base)
            t.assert_equal(t.call("capture", args, company = "maker").value, expected)
    t.assert_contains(t.expect_refusal("capture", dict(EVENT, base = "other/a"), company = "maker"), "caller's company")
