import { startAgreement } from "./agreement.js";
import { startCheck } from "./check.js";
import { startLive } from "./live.js";
import { startLookup } from "./lookup.js";
import { startMembers } from "./members.js";
import { startMine } from "./mine.js";
import { startOrganise } from "./organise.js";
import { startTrust } from "./trust.js";

startAgreement();
startLive();
startCheck();
startOrganise();
startMine();
startLookup();
startMembers();
startTrust(); // last, since it connects
