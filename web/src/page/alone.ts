// The script of live.html, which is the live view alone.
import { startAgreement } from "./agreement.js";
import { startEmbedded } from "./embed.js";
import { startLive } from "./live.js";

startAgreement();
startLive();
startEmbedded();
