// Dice, shuffles, samples and picks from a round, and matches with hidden cards. See docs/guides/games.md.
export { deadline } from "../secrecy.js";
export { type Commitment, commitmentId, parseCommitment } from "./commitment.js";
export { type Agreed, Match } from "./match.js";
export { Server } from "./server.js";
export { MAX_COUNT, Source } from "./source.js";
