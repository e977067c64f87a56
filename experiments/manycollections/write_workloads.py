"""Writes national-network.json and thousand-collections.json into the directory that the argument names."""
import itertools
import json
import random
import sys

ZIPF = {"kind": "zipf", "s": 0.99}


def build_collection(members, record_count, name=None):
    return {"name": name or "+".join(members), "members": list(members), "records": record_count}


def build_mix(weight, collections):
    """Returns the entries that divide weight among puts of 300 to 2,000 bytes, transfers and gets."""
    common = {"collections": [each["name"] for each in collections], "shard_span": 1}
    puts = [(share, {"operation": "put", "keys": 1, "distribution": {"kind": "uniform"}, "value_bytes": size})
            for share, size in [(0.35, 300), (0.25, 800), (0.1, 2000)]]
    others = [(0.15, {"operation": "transfer", "keys": 2, "distribution": ZIPF}), (0.15, {"operation": "get", "keys": 1, "distribution": ZIPF})]
    return [{"weight": round(weight * share, 4), **fields, **common} for share, fields in puts + others]


def write_workload(name, client_count, companies, collections, phases):
    def format_lines(items, indentation):
        return ",\n".join(" " * indentation + json.dumps(item) for item in items)

    with open(f"{sys.argv[1]}/{name}.json", "w") as file:
        file.write(f'{{\n  "name": "{name}", "seed": 1, "shards": 1, "initial_balance": 1000, "clients": {client_count},\n')
        file.write(f'  "companies": {json.dumps(companies)},\n  "collections": [\n{format_lines(collections, 4)}\n  ],\n  "phases": [\n')
        file.write(",\n".join(f'    {{"name": "{phase}", "duration_s": {duration_s}, "rate": {rate}, "mix": [\n{format_lines(mix, 6)}\n    ]}}'
                              for phase, duration_s, rate, mix in phases))
        file.write("\n  ]\n}\n")


def write_national_network():
    """80 companies in 1,000 collections. 55% of the transactions are shared, and hub-0 is in 28% of all."""
    generator = random.Random(1)
    hubs, small = [f"hub-{index}" for index in range(12)], [f"member-{index}" for index in range(68)]
    companies = hubs + small
    private = [build_collection([name], 1000000 if name in hubs else 50000) for name in companies]
    pairs = [build_collection(pair, 2000) for pair in itertools.combinations(companies, 2) if pair[0] in hubs]
    triples = [build_collection([hubs[0], hubs[1 + index % 11], small[index]], 2000) for index in range(37)]
    everyone = build_collection(companies, 10000, "all")
    own_pairs = generator.sample(pairs[:79], 20)
    other_pairs = generator.sample(pairs[79:], 60)
    mix = sum((build_mix(weight, collections) for weight, collections in [
        (10, private[:1]), (25, private[1:12]), (10, private[12:]),
        (13, own_pairs[:5]), (4.9, own_pairs[5:]), (0.09, triples), (0.01, [everyone]),
        (27, other_pairs[:15]), (10, other_pairs[15:])]), [])
    write_workload("national-network", 4000, companies, private + pairs + triples + [everyone],
                   [("warmup", 10, 3000, mix), ("steady", 60, 12000, mix), ("burst", 10, 24000, mix), ("after", 20, 12000, mix)])


def write_thousand_collections():
    """One hub in 1,000 collections, of which three are busy."""
    partners = [f"p{index}" for index in range(44)]
    subsets = itertools.chain.from_iterable(itertools.combinations(partners, size) for size in range(len(partners)))
    collections = [build_collection(("hub",) + subset, 100000 if not subset else 200) for subset in itertools.islice(subsets, 1000)]
    mix = build_mix(50, collections[:1]) + build_mix(50, collections[1:3])
    write_workload("thousand-collections", 450, ["hub"] + partners, collections, [("warmup", 5, 200, mix), ("steady", 15, 1000, mix)])


write_national_network()
write_thousand_collections()
