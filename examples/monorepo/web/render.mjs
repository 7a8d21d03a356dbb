import { readFileSync } from "node:fs";
import { page } from "./dist/page.js";

const { count, widest } = JSON.parse(readFileSync(0, "utf8"));
console.log(page(count, widest));
