// SPEC.md, section 4: the committee that holds some epochs, and its certificates.
import { cut, equal, toHex } from "../bytes.js";
import { check, malformed } from "../errors.js";
import { type G2, hashToG1, loop, pairs, pointG1, sum, testedG2 } from "./curve.js";
import { faultsOf, type Params } from "./genesis.js";
import type { Header } from "./header.js";
import { Remembered } from "./remember.js";

/** Committees share these, so each is decoded once. */
export class CertificateKey {
  #point?: G2;
  readonly hex: string;

  constructor(readonly bytes: Uint8Array) {
    this.hex = toHex(bytes);
  }

  point(): G2 {
    return (this.#point ??= testedG2(this.bytes, "a certificate key"));
  }
}

export class Committee {
  readonly n: number;
  readonly q: number;
  readonly certificateSize: number;
  readonly #certified = new Remembered<void>();

  constructor(
    readonly params: Params,
    /** Its place in the lineage, and its first epoch. */
    readonly number: number,
    readonly since: number,
    readonly hash: string,
    readonly keys: readonly CertificateKey[],
  ) {
    this.n = keys.length;
    this.q = this.n - faultsOf(this.n);
    this.certificateSize = Math.ceil(this.n / 8) + 48;
  }

  /** Step 2. It comes before other checks, because malformed takes precedence. */
  checkSize(certificate: Uint8Array): void {
    if (certificate.length === this.certificateSize) return;
    throw malformed(`a certificate of this committee has ${this.certificateSize} bytes, not ${certificate.length}`);
  }

  /** Steps 1 to 4. They say nothing of whether this committee has retired: see Lineage.accept. */
  certifies(header: Header, certificate: Uint8Array): void {
    this.checkForm(header, certificate);
    this.#certified.get(toHex(header.bytes) + toHex(certificate), () =>
      check(this.signed("certificate", header.bytes, certificate), "the members did not sign this header"),
    );
  }

  /** All of that but the signers and their signature. */
  checkForm(header: Header, certificate: Uint8Array): void {
    this.checkSize(certificate);
    check(equal(header.chain, this.params.chain), "the header is of another chain");
    check(header.committee === this.hash && header.epoch >= this.since, "the header is of another committee");
    const endsBlock = (header.epoch + 1) % this.params.genesis.cap === 0;
    check(header.next === this.hash || endsBlock, "the header changes the committee in the middle of a block");
  }

  /** Whether a quorum signed a message. It throws if the certificate, of the right size, names no quorum. */
  signed(tag: string, message: Uint8Array, certificate: Uint8Array): boolean {
    const { signers, point } = openCertificate(certificate, this.n);
    const key = sum(signers.map((i) => this.keys[i].point()));
    return pairs(point, loop(hashToG1(tag, message), key));
  }
}

/** The signers and the point of a certificate among n members. It throws unless those are a quorum. */
export function openCertificate(certificate: Uint8Array, n: number) {
  const [[bitmap, signature], q] = [cut(certificate, certificate.length - 48), n - faultsOf(n)];
  const signers = [...Array(8 * bitmap.length).keys()].filter((i) => (bitmap[i >> 3] >> (i & 7)) & 1);
  check(signers.length === q, `the certificate has ${signers.length} signers, not ${q}`);
  check(signers[q - 1] < n, "the certificate has a signer who is no member");
  return { signers, point: pointG1(signature, "the certificate's signature") };
}
