ORDER = {"order": "1", "material": "antigen", "quantity": 10, "price": 900}
DELIVERY = {"order": "1", "lot": "R1"}

def test_order_is_delivered_once(t):
    t.assert_equal(t.expect_refusal("deliver", DELIVERY, company = "supplier-a"), "the order is not open")
    t.call("place", ORDER, company = "maker")
    t.call("deliver", DELIVERY, company = "supplier-a")
    t.assert_equal(t.get_json("order/1"), {"material": "antigen", "quantity": 10, "price": 900, "lot": "R1"})
    t.assert_equal(t.expect_refusal("deliver", DELIVERY, company = "supplier-a"), "the order is not open")

def test_order_cannot_be_replaced(t):
    t.call("place", ORDER, company = "maker")
    t.assert_contains(t.expect_refusal("place", dict(ORDER, price = 1), company = "maker"), "already exists")

def test_caller_is_checked(t):
    t.assert_contains(t.expect_refusal("place", ORDER, company = "supplier-a"), "only the maker")
    t.call("place", ORDER, company = "maker")
    t.assert_contains(t.expect_refusal("deliver", DELIVERY, company = "maker"), "only the supplier")

def test_invalid_quantity(t):
    for quantity in [0, -1, 1.5, "1"]:
        t.assert_contains(t.expect_refusal("place", dict(ORDER, quantity = quantity), company = "maker"), "positive integer")

def test_order_has_the_listed_price(t):
    t.put("price/antigen", "950")
    t.assert_equal(t.expect_refusal("place", ORDER, company = "maker"), "the listed price is 950")
    t.call("place", dict(ORDER, price = 950), company = "maker")
