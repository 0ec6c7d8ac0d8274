"""What may stand between a client and a gateway, on loopback."""

import contextlib
import socket
import threading
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec


def aside(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)


def head_of(link):
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := link.recv(1)):
        head += byte
    return head


def pass_on(head, client, behind):
    behind.sendall(head)
    aside(copy, client, behind)
    copy(behind, client)


@contextlib.contextmanager
def relay(gateway, handle):
    """Gives its address. `handle` gets each request's head, its client's socket, and one to the gateway."""

    def serve(client):
        place = "127.0.0.1", urlsplit(gateway.address).port
        with contextlib.suppress(OSError), client, socket.create_connection(place) as behind:
            try:
                handle(head_of(client), client, behind)
            finally:
                client.shutdown(socket.SHUT_RDWR), behind.shutdown(socket.SHUT_RDWR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                aside(serve, listener.accept()[0])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        aside(accept)
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def certificate(path, authority, days=1):
    """For localhost, with its key. It ends in so many days, and is added to the file `authority`."""
    key, now, pem = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC), serialization.Encoding.PEM
    name = x509.Name.from_rfc4514_string(f"CN={path.stem}")
    draft = x509.CertificateBuilder(
        name, name, key.public_key(), 1, now - timedelta(9), now + timedelta(days)
    )
    draft = draft.add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), False)
    public = draft.sign(key, hashes.SHA256()).public_bytes(pem)
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(public + private)
    with authority.open("ab") as trusted:
        trusted.write(public)
    return path
