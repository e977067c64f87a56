"""A pack is added to the pallet that holds its case, and the case's unpacking is recorded a minute later.
--control records the unpacking a minute earlier."""
from harness import *


def list_violations(is_control):
    build_vaccine()
    start_deployment("companies: [maker]\n" + SINGLE_NODE_TIERS)
    install_contract("maker", "events", "maker")
    pack, case, pallet = "urn:epc:id:sgtin:0614141.012345.1", "urn:epc:id:sscc:0614141.1000000001", "urn:epc:id:sscc:0614141.2000000001"
    print(capture_events("maker", "maker", [
        build_event("AggregationEvent", "01T07:00:00", "packing", action="ADD", parentID=case, childEPCs=[pack]),
        build_event("AggregationEvent", "02T07:00:00", "loading", action="ADD", parentID=pallet, childEPCs=[case]),
        build_event("AggregationEvent", "03T07:01:00", "packing", action="ADD", parentID=pallet, childEPCs=[pack]),
        build_event("AggregationEvent", "03T07:00:00" if is_control else "03T07:02:00", "unpacking", action="DELETE", parentID=case),
        build_event("ObjectEvent", "04T07:00:00", "inspecting", action="OBSERVE", disposition="damaged", epcList=[pallet]),
    ]))
    trace = trace_pack("maker", pack)
    if "packing" not in trace:
        raise RuntimeError("the trace has no packing event")
    return [] if "damaged" in trace else ["the trace omits the damage to the pallet to which the pack was added and from which it was never removed"]


run_scenario(list_violations)
