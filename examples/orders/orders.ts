import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

const [collection, buyerUrl, buyerTokenPath, sellerUrl, sellerTokenPath] = process.argv.slice(2);
if (!sellerTokenPath) {
  throw new Error("expected the arguments COLLECTION BUYER_URL BUYER_TOKEN_FILE SELLER_URL SELLER_TOKEN_FILE");
}

function openGateway(baseUrl: string, tokenPath: string) {
  return createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${readFileSync(tokenPath, "utf8").trim()}` } });
}

function requireData<Data>({ data, error }: { data?: Data; error?: components["schemas"]["Problem"] }): Data {
  if (data === undefined) throw new Error(error?.detail);
  return data;
}

// Every attempt has the same idempotency key, so the call applies at most once.
async function callContract(gateway: ReturnType<typeof openGateway>, functionName: string, args: object): Promise<string> {
  const params = { path: { collection }, header: { "Idempotency-Key": randomUUID() } };
  for (let attempt = 1; ; attempt++) {
    const reply = await gateway.POST("/v1/collections/{collection}/transactions", {
      params,
      body: [{ op: "call", key: "orders", function: functionName, arguments: args }],
    });
    if (reply.error?.code === "refused") return `refused: ${reply.error.outcome?.message ?? reply.error.detail}`;
    if (attempt === 10 || ![429, 503, 504].includes(reply.response.status)) return requireData(reply).status;
    await setTimeout(1000);
  }
}

const buyer = openGateway(buyerUrl, buyerTokenPath);
const seller = openGateway(sellerUrl, sellerTokenPath);
const id = randomUUID();

const { company } = requireData(await seller.GET("/v1/collections"));
console.log("placed", await callContract(buyer, "place", { id, seller: company, cents: 125_000 }));
for (const [party, status] of [
  [seller, "shipped"],
  [seller, "received"],
  [buyer, "received"],
  [seller, "invoiced"],
  [buyer, "paid"],
  [buyer, "paid"],
] as const) {
  console.log(status, await callContract(party, "advance", { id, status }));
}

const params = { path: { collection }, query: { key: `order/${id}` } };
const { items } = requireData(await seller.GET("/v1/collections/{collection}/history", { params }));
console.log(items.reverse().map((version) => `${version.company} ${JSON.parse(version.value!).status}`).join(", "));
