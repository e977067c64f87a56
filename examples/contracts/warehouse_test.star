def receive_lots(t):
    for lot, expiry in [("late", "2031-06-30"), ("expired", "2029-12-31"), ("early", "2030-03-31")]:
        t.call("receive", {"product": "flu", "lot": lot, "expiry": expiry, "doses": 10})

def test_earliest_unexpired_lot_leaves_first(t):
    receive_lots(t)
    t.assert_equal(t.call("allocate", {"order": "1", "product": "flu", "doses": 12}).value, {"early": 10, "late": 2})
    t.assert_equal(t.expect_refusal("allocate", {"order": "2", "product": "flu", "doses": 9}), "the stock is 1 doses short")

def test_recalled_lot_stays(t):
    receive_lots(t)
    t.put("recall/early", "contamination", collection = "all")
    t.assert_equal(t.call("allocate", {"order": "1", "product": "flu", "doses": 3}).value, {"late": 3})
