import { startAgreement } from "./agreement.js";
import { startCheck } from "./check.js";
import { isEmbedded, startEmbedded } from "./embed.js";
import { startLive } from "./live.js";
import { startLookup } from "./lookup.js";
import { startMembers } from "./members.js";
import { startMine } from "./mine.js";
import { startOrganise } from "./organise.js";
import { startTrust } from "./trust.js";

startAgreement();
startLive();
if (isEmbedded) {
  startEmbedded();
} else {
  startCheck();
  startOrganise();
  startMine();
  startLookup();
  startMembers();
  startTrust(); // last, since it connects
}
