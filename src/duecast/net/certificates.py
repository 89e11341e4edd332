"""Makes a cluster's certificates.

    authority             signs the sites, and is what every Duecast daemon and client trusts
    └ ledger authority    signs the controllers and the ledger's members, and is all that etcd trusts

etcd lets in whoever its authority has signed, so the second level is what keeps a mover out of the ledger.
"""

import ipaddress
import os
from collections.abc import Collection
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from duecast.config import Cluster, split_address
from duecast.model.errors import Invalid
from duecast.net.tls import Part, authority_path, identity, key_pair_paths, ledger_authority_path

AUTHORITY_LIFE = timedelta(days=20 * 365)
DAEMON_LIFE = timedelta(days=2 * 365)
_CLOCK_SLACK = timedelta(days=1)


@dataclass(frozen=True)
class _KeyPair:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey


def issue(cluster: Cluster, *, renew: Collection[str] = (), renew_all: bool = False) -> list[Path]:
    """Makes the authorities and every missing key pair, and returns the files written.

    `renew` names daemons whose pairs are replaced, as `ams` or `site-ams`. The authorities never are.
    """
    folder, daemons = cluster.certificates, _hosts_by_daemon(cluster)
    if unknown := set(renew) - {alias for part, name in daemons for alias in (name, f"{part}-{name}")}:
        raise Invalid("renew", f"no site, controller or ledger member is called {min(unknown)!r}")
    wanted = [
        (part, name)
        for part, name in daemons
        if renew_all
        or name in renew
        or f"{part}-{name}" in renew
        or not all(path.exists() for path in key_pair_paths(folder, part, name))
    ]
    if not wanted:
        return []
    written: list[Path] = []
    try:
        folder.mkdir(parents=True, exist_ok=True)
        root = _authority(authority_path(folder), "Duecast authority", None, written)
        ledger = _authority(ledger_authority_path(folder), "Duecast ledger authority", root, written)
        for part, name in wanted:
            signer, chain = (root, []) if part == "site" else (ledger, [ledger.certificate])
            pair = _sign(f"{part}-{name}"[:64], signer, [identity(part, name), *daemons[part, name]])
            written += _save(pair, chain, *key_pair_paths(folder, part, name))
    except OSError as error:
        raise Invalid("certificates", f"{error.filename}: {error.strerror}") from None
    return written


def _hosts_by_daemon(cluster: Cluster) -> dict[tuple[Part, str], list[str]]:
    file = cluster.file
    addresses: dict[tuple[Part, str], list[str]] = {
        ("site", site): [cluster.mover_addresses[mover] for mover in cluster.movers(site)] for site in cluster.sites
    }
    addresses |= {("controller", entry.name): [entry.address] for entry in file.controllers}
    addresses |= {("ledger", entry.name): [entry.address, entry.peer_address] for entry in file.ledger.members}
    return {
        daemon: list(dict.fromkeys([*(split_address(address)[0] for address in own), "localhost", "127.0.0.1"]))
        for daemon, own in addresses.items()
    }


def _authority(path: Path, title: str, signer: _KeyPair | None, written: list[Path]) -> _KeyPair:
    key_path = path.with_suffix(".key")
    if not path.exists():
        pair = _sign(title, signer, None)
        written += _save(pair, [], path, key_path)
        return pair
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError:
        raise Invalid("certificates", f"{path} or its key is damaged") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
        raise Invalid("certificates", f"{key_path} is not the key of {path}")
    return _KeyPair(certificate, key)


def _sign(title: str, signer: _KeyPair | None, names: list[str] | None) -> _KeyPair:
    """Without `names` it makes an authority, and without a `signer` one that signs itself."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, title)])
    signing_key, signs = signer.key if signer else key, names is None
    usage = x509.KeyUsage(True, False, False, False, False, signs, signs, False, False)
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(signer.certificate.subject if signer else subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SLACK)
        .not_valid_after(now + (AUTHORITY_LIFE if signs else DAEMON_LIFE))
        .add_extension(x509.BasicConstraints(ca=signs, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signing_key.public_key()), critical=False)
    )
    if names is not None:
        # Every daemon is client and server; etcd's JSON gateway even calls its own member with this certificate.
        purposes = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        builder = builder.add_extension(purposes, critical=False)
        builder = builder.add_extension(x509.SubjectAlternativeName(map(_general_name, names)), critical=False)
    return _KeyPair(builder.sign(signing_key, hashes.SHA256()), key)


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _save(pair: _KeyPair, chain: list[x509.Certificate], path: Path, key_path: Path) -> list[Path]:
    pem = serialization.Encoding.PEM
    _replace(
        key_path, pair.key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()), 0o600
    )
    _replace(path, b"".join(link.public_bytes(pem) for link in (pair.certificate, *chain)), 0o644)
    return [path, key_path]


def _replace(path: Path, content: bytes, mode: int) -> None:
    draft = path.with_name(f"{path.name}.new")
    draft.unlink(missing_ok=True)
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)
    draft.replace(path)
