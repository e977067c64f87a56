LOT = {"lot": "42", "doses": 100}
SHIPMENT = {"lot": "42", "channel": "resale"}

def ship_lot(t):
    t.call("produce", LOT, company = "maker")
    t.assert_equal(t.call("ship", SHIPMENT).messages, [("resale", "42", LOT)])

def test_accepted_lot_cannot_ship_again(t):
    ship_lot(t)
    t.assert_contains(t.expect_refusal("ship", SHIPMENT), "not here")
    t.settle("resale", "42", accepted = True)
    t.assert_contains(t.expect_refusal("ship", SHIPMENT), "not here")

def test_rejected_lot_returns(t):
    ship_lot(t)
    t.settle("resale", "42", accepted = False)
    t.assert_equal(t.get_json("held/42"), {"status": "here", "doses": 100})

def test_second_lot_with_one_number_is_rejected(t):
    t.receive("resale", LOT)
    t.assert_contains(t.expect_rejection("resale", LOT), "already here")

def test_client_cannot_call_a_handler(t):
    t.assert_contains(t.expect_failure("receive", {"data": LOT}), "no entry point")
