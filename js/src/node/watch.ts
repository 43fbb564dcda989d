// tallyglass/watch in Node, where requests go the same way as a Client's.
import "../node.js";

export * from "../watch.js";
