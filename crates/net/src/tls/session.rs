//! The handshake, which is rustls's. It ends with the keys for both directions, and with the means to renew them.

use std::io;
use std::ops::Deref;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::pki_types::CertificateDer;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{CommonState, Error, ExtractedSecrets};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::cipher::HEADER_BYTES;
use super::invalid;

/// rustls needs all of a handshake message at once, and allows one 64 KiB. A peer that leaves more undigested is dropped.
const MAX_UNDIGESTED_BYTES: usize = 68 << 10;

/// Either end of a TLS connection, during its handshake.
pub trait Session: Deref<Target: Deref<Target = CommonState>> + Send {
    type Side: Unpin + Send + 'static;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side>;

    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error>;
}

impl Session for UnbufferedClientConnection {
    type Side = ClientConnectionData;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(records)
    }

    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error> {
        self.dangerous_into_kernel_connection()
    }
}

impl Session for UnbufferedServerConnection {
    type Side = ServerConnectionData;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side> {
        self.process_tls_records(records)
    }

    fn into_keys(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), Error> {
        self.dangerous_into_kernel_connection()
    }
}

/// Returns the peer's certificate. It reads no further than the handshake's last record.
pub async fn shake_hands(
    session: &mut impl Session,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> io::Result<CertificateDer<'static>> {
    // Headers and what follows them are read in turn.
    let (mut records, mut announced) = (Vec::new(), None);
    loop {
        let mut reply = Vec::new();
        let outcome = digest(session, &mut records, &mut reply);
        let written = socket.write_all(&reply).await;
        outcome.and(written)?;
        if !session.is_handshaking() {
            let certificate =
                session.peer_certificates().and_then(<[_]>::first).filter(|_| records.is_empty());
            return certificate.cloned().ok_or_else(|| invalid("the handshake has not ended properly"));
        }
        let held = records.len();
        let end = held + announced.map_or(HEADER_BYTES, usize::from);
        if end > MAX_UNDIGESTED_BYTES {
            return Err(invalid("a TLS message is too long"));
        }
        records.reserve_exact(end - held);
        records.resize(end, 0);
        socket.read_exact(&mut records[held..]).await?;
        let length = records.last_chunk().filter(|_| announced.is_none());
        announced = length.map(|&bytes| u16::from_be_bytes(bytes));
    }
}

/// Has rustls take what it can of `records`. After an error, `reply` has the alert that says what was wrong.
fn digest(session: &mut impl Session, records: &mut Vec<u8>, reply: &mut Vec<u8>) -> io::Result<()> {
    loop {
        let UnbufferedStatus { discard, state } = session.process(records);
        let is_done = match state {
            Ok(ConnectionState::EncodeTlsData(data)) => {
                reply.extend(encode(data));
                false
            }
            Ok(ConnectionState::TransmitTlsData(data)) => {
                data.done();
                false
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => true,
            Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => {
                while session.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) = session.process(&mut []).state
                {
                    reply.extend(encode(alert));
                }
                return Err(invalid(error));
            }
        };
        records.drain(..discard);
        if is_done {
            return Ok(());
        }
    }
}

fn encode<Side>(mut data: EncodeTlsData<Side>) -> Vec<u8> {
    let mut record = Vec::new();
    while let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut record) {
        record.resize(needed.required_size, 0);
    }
    record
}
