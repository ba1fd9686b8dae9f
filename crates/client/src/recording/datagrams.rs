//! Sends many UDP datagrams with each system call, by segmentation offload. See `journal/spead-out.md`.

use std::io::{self, IoSlice};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, getsockopt, sendmsg, sockopt};

/// The limits of one call, on every Linux that has the offload.
const MAX_SEGMENTS: usize = 64;
const MAX_BATCH_BYTES: usize = 65_507;

/// Like a `BufWriter`, but each write arrives as a datagram of its own.
pub(super) struct DatagramWriter {
    /// It is not connected, so that a receiver which is away causes no error.
    socket: UdpSocket,
    address: SocketAddr,
    /// Datagrams of `segment_bytes` each. The last may be shorter.
    batch: Vec<u8>,
    segment_bytes: usize,
    /// False if the system, the device or the route cannot segment, as when a datagram needs several IP fragments.
    offloads: bool,
}

impl DatagramWriter {
    pub fn new(address: SocketAddr) -> io::Result<DatagramWriter> {
        let socket = match address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        // A system that lacks the option would ignore it in a call, and send the batch as one datagram.
        let offloads = getsockopt(&socket, sockopt::UdpGsoSegment).is_ok();
        Ok(DatagramWriter { socket, address, batch: Vec::new(), segment_bytes: 1, offloads })
    }

    pub fn write(&mut self, datagram: &[u8]) -> io::Result<()> {
        assert!(!datagram.is_empty());
        let joins = datagram.len() <= self.segment_bytes
            && self.batch.len().is_multiple_of(self.segment_bytes)
            && self.batch.len() + datagram.len() <= MAX_BATCH_BYTES.min(MAX_SEGMENTS * self.segment_bytes);
        if !joins || self.batch.is_empty() {
            self.flush()?;
            self.segment_bytes = datagram.len();
        }
        self.batch.extend_from_slice(datagram);
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if self.offloads && self.batch.len() > self.segment_bytes {
            // A call that fails has sent nothing. If the offload was not the cause, the plain calls fail too.
            match self.send_batch() {
                Ok(_) => self.batch.clear(),
                Err(_) => self.offloads = false,
            }
        }
        for datagram in self.batch.chunks(self.segment_bytes) {
            self.socket.send_to(datagram, self.address)?;
        }
        self.batch.clear();
        Ok(())
    }

    fn send_batch(&self) -> nix::Result<usize> {
        let (size, to) = (self.segment_bytes as u16, SockaddrStorage::from(self.address));
        let (bytes, control) = ([IoSlice::new(&self.batch)], [ControlMessage::UdpGsoSegments(&size)]);
        sendmsg(self.socket.as_raw_fd(), &bytes, &control, MsgFlags::empty(), Some(&to))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_write_arrives_as_one_datagram_with_or_without_the_offload() {
        let receiver = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        // Each is little enough for a socket's default buffer.
        let bursts =
            [vec![1472; 46], vec![90; 70], vec![500, 500, 20, 20, 500, 900, 900, 1], vec![40_000; 2]];
        for may_offload in [true, false] {
            let mut writer = DatagramWriter::new(receiver.local_addr().unwrap()).unwrap();
            writer.offloads &= may_offload;
            let offloads = writer.offloads;
            for lengths in &bursts {
                let sent = Vec::from_iter((0u8..).zip(lengths).map(|(mark, &len)| vec![mark; len]));
                sent.iter().for_each(|datagram| writer.write(datagram).unwrap());
                writer.flush().unwrap();
                let mut received = vec![vec![0; 1 << 16]; sent.len()];
                for datagram in &mut received {
                    let len = receiver.recv(datagram).unwrap();
                    datagram.truncate(len);
                }
                // Even loopback can reorder, if the sender moves to another core.
                received.sort();
                assert!(received == sent, "{lengths:?}");
            }
            assert_eq!(writer.offloads, offloads, "the system refused a batch");
        }
    }
}
