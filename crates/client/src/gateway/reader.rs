//! Reads datagrams in batches, each with the time at which the kernel received it.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg};
use nix::sys::time::{TimeSpec, TimeValLike};
use retune_buffer::Buffer;
use retune_formats::spead::{self, Arrival};
use retune_gateway::Loan;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::arrivals::{Batch, Datagram};

/// A batch is small enough to stay in the cache until it is decoded.
pub(super) const BATCH_BYTES: usize = 512 << 10;
/// A message is one datagram, or several that the kernel has coalesced.
const MAX_MESSAGE_BYTES: usize = 1 << 16;
const CACHE_LINE_BYTES: usize = 64;
/// Waking for each packet would cost more than reading it. While packets come, an empty socket is left for this long.
const BUSY_INTERVAL: Duration = Duration::from_micros(500);
/// While none come, time is passed on at this interval.
const IDLE_INTERVAL: Duration = Duration::from_millis(2);

/// One of the threads that read a socket side by side.
pub(super) struct Reader {
    socket: Arc<UdpSocket>,
    epoch: Arc<Epoch>,
    control: Vec<u8>,
    /// The buffers that are not in use, and those that have since come back.
    free: Vec<Buffer>,
    returns: (Sender<Buffer>, Receiver<Buffer>),
    /// Each datagram's sender, Unix time in nanoseconds, and place in the buffer.
    datagrams: Vec<(SocketAddr, i64, Range<usize>)>,
    /// Whether the last batch was empty, and whether it emptied the socket.
    is_idle: bool,
    is_drained: bool,
    read_until: Duration,
}

/// The Unix time, in nanoseconds, from which the gateway's clock counts. The kernel stamps packets with the time of day,
/// which may step. All readers share this, so that their packets keep the order of their stamps.
#[derive(Default)]
pub(super) struct Epoch(AtomicI64);

/// It goes back to its reader once no datagram or loan needs it.
struct Filled {
    buffer: Option<Buffer>,
    home: Sender<Buffer>,
}

impl Reader {
    /// While so many `batches` are in use, it leaves packets in the socket.
    pub fn new(socket: Arc<UdpSocket>, epoch: Arc<Epoch>, batches: usize) -> Reader {
        Reader {
            socket,
            epoch,
            control: nix::cmsg_space!(TimeSpec, i32),
            free: Vec::from_iter((0..batches).map(|_| Buffer::zeroed(BATCH_BYTES))),
            returns: channel(),
            datagrams: Vec::new(),
            is_idle: false,
            is_drained: false,
            read_until: Duration::ZERO,
        }
    }

    /// The next batch, which may be empty. Its times are by `clock`.
    pub fn read(&mut self, clock: impl Fn() -> Duration) -> io::Result<Batch> {
        self.pause();
        // The buffer that came back last is the likeliest to be in the cache.
        self.free.extend(self.returns.1.try_iter());
        let mut buffer = self.free.pop().unwrap_or_else(|| self.returns.1.recv().expect("it has a sender"));
        let began = clock();
        self.is_drained = self.fill(&mut buffer)?;
        let bytes = Bytes::from_owner(Filled { buffer: Some(buffer), home: self.returns.0.clone() });
        let (epoch, now) = self.epoch.check(&clock);
        let datagrams = Vec::from_iter(self.datagrams.drain(..).map(|(sender, stamp, place)| {
            // The socket's order bounds the error that a step makes.
            let time = Duration::from_nanos(stamp.saturating_sub(epoch).max(0) as u64).min(now);
            self.read_until = self.read_until.max(time);
            let payload = spead::payload(&bytes[place.clone()]);
            let loan = payload.map_or_else(Loan::default, |it| Loan::new(bytes.slice_ref(it)));
            Datagram { arrival: Arrival { sender, time: self.read_until }, place, loan }
        }));
        if self.is_drained {
            self.read_until = self.read_until.max(began);
        }
        self.is_idle = datagrams.is_empty();
        Ok(Batch { bytes, datagrams: datagrams.into(), read_until: self.read_until })
    }

    /// Lays messages end to end, and returns whether the socket has been emptied.
    fn fill(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        let mut start = 0;
        while let Some(room) = buffer.get_mut(start..start + MAX_MESSAGE_BYTES) {
            let (mut room, control) = ([IoSliceMut::new(room)], Some(&mut self.control[..]));
            let message = match recvmsg(self.socket.as_raw_fd(), &mut room, control, MsgFlags::MSG_DONTWAIT) {
                Err(Errno::EAGAIN) => return Ok(true),
                message => message?,
            };
            let (mut stamp, mut segment_bytes) = (i64::MAX, message.bytes);
            for control in message.cmsgs()? {
                match control {
                    ControlMessageOwned::ScmTimestampns(it) => stamp = it.num_nanoseconds(),
                    ControlMessageOwned::UdpGroSegments(bytes) => segment_bytes = bytes as usize,
                    _ => {}
                }
            }
            let sender = message
                .address
                .and_then(ip_address)
                .ok_or_else(|| io::Error::other("a packet has no sender"))?;
            let end = start + message.bytes;
            let segments = (start..end.max(start + 1)).step_by(segment_bytes.max(1));
            self.datagrams.extend(segments.map(|at| (sender, stamp, at..end.min(at + segment_bytes))));
            start = (end + 1).next_multiple_of(CACHE_LINE_BYTES);
        }
        Ok(false)
    }

    /// Whatever goes wrong here, the next read reports it.
    fn pause(&self) {
        if self.is_idle {
            let timeout = Timespec::try_from(IDLE_INTERVAL).expect("it is short");
            _ = poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&timeout));
        } else if self.is_drained {
            std::thread::sleep(BUSY_INTERVAL);
        }
    }
}

impl Epoch {
    /// Moves only as far as a reading of both clocks demands. Returns where it is then, and the time by `clock`.
    fn check(&self, clock: impl Fn() -> Duration) -> (i64, Duration) {
        let (before, unix, after) = (clock(), UNIX_EPOCH.elapsed().unwrap_or_default(), clock());
        let [least, most] = [after, before].map(|it| unix.as_nanos() as i64 - it.as_nanos() as i64);
        let epoch = self.0.load(Relaxed).clamp(least, most);
        self.0.store(epoch, Relaxed);
        (epoch, after)
    }
}

impl AsRef<[u8]> for Filled {
    fn as_ref(&self) -> &[u8] {
        self.buffer.as_deref().unwrap_or_default()
    }
}

impl Drop for Filled {
    fn drop(&mut self) {
        _ = self.buffer.take().map(|it| self.home.send(it));
    }
}

fn ip_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&it| SocketAddr::from(it));
    v4.or_else(|| address.as_sockaddr_in6().map(|&it| it.into()))
}
