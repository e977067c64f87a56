"""A copy of an event whose Digital Link adds a lot counts as new."""
from harness import *


def list_violations(is_control):
    build_vaccine()
    start_deployment("companies: [maker]\n" + SINGLE_NODE_TIERS)
    install_contract("maker", "events", "maker")
    link = "https://example.com/01/614141123452" + ("" if is_control else "/10/L26") + "/21/7"
    event = build_event("ObjectEvent", "01T07:00:00", "inspecting", action="OBSERVE", epcList=["urn:epc:id:sgtin:0614141.012345.7"])
    capture_events("maker", "maker", [event])
    summary = capture_events("maker", "maker", [{**event, "epcList": [link]}])
    return [] if "0 new" in summary else [f"the copy counts as new: {summary}"]


run_scenario(list_violations)
