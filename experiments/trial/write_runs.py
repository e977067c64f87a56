#!/usr/bin/env python3
"""Write the workloads of a trial on the full topology or on some of its companies, and those of trials on other topologies."""
import argparse
import json
from pathlib import Path
from typing import Any, NamedTuple

WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[2] / "workloads"
Mix = list[dict[str, Any]]


class Phase(NamedTuple):
    name: str
    duration_s: int
    rate: int
    mix: Mix


def load_workload(name: str) -> dict[str, Any]:
    return dict(json.loads((WORKLOAD_DIRECTORY / f"{name}.json").read_text()))


def get_mix(workload_name: str, phase_name: str = "peak") -> Mix:
    return list(next(phase["mix"] for phase in load_workload(workload_name)["phases"] if phase["name"] == phase_name))


def list_runs() -> dict[str, list[Phase]]:
    """The phases `traced`, `profiled` and `killed` have the effects that their names state. Overload comes last."""
    mix = get_mix("pinegate")
    writes_to_all = [entry for entry in mix if entry["collections"] == ["all"]]
    start = [Phase("idle", 5, 90, mix), Phase("gap-warmup", 5, 10_000, mix), Phase("gap-settle", 15, 40_000, mix)]
    faults = [*start, *(Phase(name, 15, 40_000, mix) for name in ("peak", "killed", "return"))]
    return {
        "peak": [*start, Phase("peak", 15, 40_000, mix)],
        "faults": faults,
        "targets": [
            *faults, Phase("dependency-reads", 10, 40_000, get_mix("dependency-reads")), Phase("only-all", 10, 50_000, writes_to_all),
            Phase("gap-only-all", 3, 40_000, mix), Phase("high-rate", 12, 200_000, mix),
        ],
        "lanes": [
            Phase("gap-warmup", 5, 10_000, writes_to_all), Phase("only-all", 8, 50_000, writes_to_all),
            *(Phase(f"only-all-{rate}", 6, rate, writes_to_all) for rate in (100_000, 150_000)),
            Phase("gap-only-all", 5, 50_000, writes_to_all), Phase("killed", 10, 50_000, writes_to_all),
        ],
        "wide": [
            *start, Phase("gap-reserve", 30, 40_000, mix), Phase("steady", 15, 40_000, mix),
            Phase("traced", 4, 40_000, mix), Phase("profiled", 8, 40_000, mix),
            *(Phase(name, 10, 40_000, get_mix("hot-records", name)) for name in ("uniform", "zipf", "hotspot")),
            Phase("wide-transactions", 15, 40_000, get_mix("wide-transactions")),
        ],
    }


def build_national_run() -> dict[str, Any]:
    mix = get_mix("national-network-45")
    phases = [Phase("gap-warmup", 10, 3_000, mix), Phase("gap-settle", 15, 12_000, mix), Phase("steady", 15, 12_000, mix),
              Phase("profiled", 6, 12_000, mix), Phase("double", 10, 24_000, mix), Phase("peak", 15, 48_000, mix)]
    return load_workload("national-network-45") | {"phases": [phase._asdict() for phase in phases]}


def build_company_run(shard_count: int, rates: list[int]) -> dict[str, Any]:
    """Raise the rate of one company until it is saturated. With one shard, the cross-shard transactions stay within it."""
    mix = [entry | {"shard_span": min(entry["shard_span"], shard_count)} for entry in get_mix("one-company")]
    phases = [Phase("gap-warmup", 4, rates[0] // 2, mix), Phase("profiled", 4, rates[0], mix), *(Phase(f"rate-{rate}", 7, rate, mix) for rate in rates)]
    return load_workload("one-company") | {"shards": shard_count, "phases": [phase._asdict() for phase in phases]}


def restrict_companies(workload: dict[str, Any], companies: list[str]) -> None:
    """Keep the companies' private load, and one collection for each set of them. Shared load falls with their share of the members."""
    member_share = len(companies) / len(workload["companies"])
    kept: dict[frozenset[str], dict[str, Any]] = {}
    for collection in workload["collections"]:
        if collection["name"] == "all" or set(collection["members"]) <= set(companies) and len(collection["members"]) < len(companies):
            members = [member for member in collection["members"] if member in companies]
            kept[frozenset(members)] = collection | {"members": members}
    names = {collection["name"] for collection in kept.values()}
    for phase in workload["phases"]:
        mix = []
        for entry in phase["mix"]:
            if collections := [name for name in entry["collections"] if name in names]:
                share = len(collections) / len(entry["collections"]) if collections[0] in companies else member_share
                mix.append(entry | {"collections": collections, "weight": entry["weight"] * share})
        phase["rate"] = round(phase["rate"] * sum(entry["weight"] for entry in mix) / sum(entry["weight"] for entry in phase["mix"]))
        phase["mix"] = mix
    workload |= {"companies": companies, "collections": list(kept.values()), "clients": round(workload["clients"] * member_share)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--companies", type=lambda text: text.split(","), help="keep only these, separated by commas")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    workloads = {name: load_workload("pinegate") | {"phases": [phase._asdict() for phase in phases]} for name, phases in list_runs().items()}
    if arguments.companies:
        for workload in workloads.values():
            restrict_companies(workload, arguments.companies)
    workloads |= {
        "national": build_national_run(),
        "one-shard": build_company_run(1, [40_000, 55_000, 70_000, 85_000, 100_000]),
        "eight-shards": build_company_run(8, [200_000, 275_000, 350_000, 425_000, 500_000]),
    }
    for name, workload in workloads.items():
        (arguments.output_directory / f"{name}.json").write_text(json.dumps(workload | {"seed": arguments.seed}))
        print(name, sum(phase["duration_s"] for phase in workload["phases"]), "s")


if __name__ == "__main__":
    main()
