//! TLS 1.3 with raw public keys (RFC 7250): each side proves its Ed25519 identity key, and there are no certificates.
//!
//! The handshake shows only that the peer holds *some* key. Whose key that is, is decided before any byte is sent or
//! believed, in `connect`.

// Tests and fuzzers take this file by its path.
#[path = "socket.rs"]
mod socket;

use std::io;
use std::sync::Arc;

use qm_primitives::{Signature, SigningKey, VerifyingKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig};
use rustls::{SignatureAlgorithm, SignatureScheme};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use socket::Socket;

/// The DER that comes before an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const KEY_INFO: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];
const PROTOCOL: &[u8] = b"quillmark/1";

/// It is boxed, as every future that it passes through would keep room for a copy.
pub(crate) type Stream = Box<TlsStream<Socket>>;

pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(identity: SigningKey) -> Result<Self, Error> {
        let key_info = [&KEY_INFO[..], &identity.public().0].concat();
        let key = Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(Identity(identity))));
        let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        // The provider would choose P-384, which is many times slower, and no stronger than the identity keys.
        let kx_groups = vec![ring::kx_group::X25519];
        #[expect(deprecated, reason = "ring has no post-quantum exchange, and nor have the venue's own keys")]
        let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyKey))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.alpn_protocols = vec![PROTOCOL.to_vec()];
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(AnyKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = vec![PROTOCOL.to_vec()];
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// The caller's side of a handshake, and the key that the other side proved.
    pub async fn connect(&self, socket: TcpStream) -> io::Result<(Stream, VerifyingKey)> {
        let name = ServerName::from(socket.peer_addr()?.ip());
        with_key(self.connector.connect(name, Socket::new(socket)?).await?.into())
    }

    /// The listener's side of a handshake, and the key that the caller proved.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, VerifyingKey)> {
        with_key(self.acceptor.accept(Socket::new(socket)?).await?.into())
    }
}

fn with_key(stream: TlsStream<Socket>) -> io::Result<(Stream, VerifyingKey)> {
    let presented = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let key = presented.ok_or(Error::NoCertificatesPresented).and_then(key_in).map_err(io::Error::other)?;
    Ok((Box::new(stream), key))
}

fn key_in(key_info: &CertificateDer<'_>) -> Result<VerifyingKey, Error> {
    let key = key_info.strip_prefix(&KEY_INFO).and_then(|key| key.try_into().ok());
    key.map(VerifyingKey).ok_or(CertificateError::BadEncoding.into())
}

#[derive(Clone, Debug)]
struct Identity(SigningKey);

impl rustls::sign::SigningKey for Identity {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Identity {
    fn sign(&self, handshake: &[u8]) -> Result<Vec<u8>, Error> {
        let signature = self.0.sign_handshake(handshake).ok_or(Error::General("not a handshake".into()))?;
        Ok(signature.0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Accepts whoever signs the handshake with the key that it presents.
#[derive(Debug)]
struct AnyKey;

/// rustls wants the same four methods from the verifiers of both sides.
macro_rules! checks_handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("only TLS 1.3 is spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            handshake: &[u8],
            key_info: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let signature = signed.signature().try_into().map(Signature).map_err(|_| CertificateError::BadSignature)?;
            key_in(key_info)?.verify_bytes(handshake, &signature).map_err(|_| CertificateError::BadSignature)?;
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    checks_handshake_signatures!();

    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        key_in(key_info).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    checks_handshake_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        key_in(key_info).map(|_| ClientCertVerified::assertion())
    }
}
