//! The thread that reads the socket. It never waits for the cluster.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use retune_formats::spead::{Counts, Receiver, Settings, Settled};
use socket2::{Domain, Socket, Type};
use tokio::sync::mpsc;

use crate::{Error, Result};

/// The system gives no more than its `net.core.rmem_max`.
const SOCKET_BYTES: usize = 256 << 20;
const FRAMES_HANDED_ON: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// Time for which this thread did not run is not held against heaps, which may have lain in the socket all along.
const LONGEST_STEP: Duration = Duration::from_millis(10);

/// Watches a gateway from another task, or stops it.
#[derive(Clone, Default)]
pub struct Monitor(Arc<Shared>);

#[derive(Default)]
struct Shared {
    counts: Mutex<Counts>,
    failure: Mutex<Option<io::Error>>,
    stop: AtomicBool,
    /// How far the other gateways have got.
    others: AtomicU64,
}

impl Monitor {
    pub fn counts(&self) -> Counts {
        self.0.counts.lock().expect("nothing panics with it").clone()
    }

    /// The gateway settles what it has and returns. The stream stays open for the next.
    pub fn stop(&self) {
        self.0.stop.store(true, Relaxed);
    }

    pub(super) fn follow(&self, position: u64) {
        self.0.others.store(position, Relaxed);
    }

    pub(super) fn was_stopped(&self) -> bool {
        self.0.stop.load(Relaxed)
    }

    pub(super) fn outcome(&self) -> Result<Counts> {
        let failure = self.0.failure.lock().expect("nothing panics with it").take();
        failure.map_or(Ok(self.counts()), |failure| Err(Error::Listen(failure)))
    }
}

/// A multicast group is joined on the interface with the given address, or on the one that the system routes it to.
pub fn bind(address: SocketAddr, interface: Option<Ipv4Addr>) -> Result<UdpSocket> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_recv_buffer_size(SOCKET_BYTES)?;
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        socket.set_reuse_address(address.ip().is_multicast())?;
        socket.bind(&address.into())?;
        match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => {
                socket.join_multicast_v4(&group, &interface.unwrap_or(Ipv4Addr::UNSPECIFIED))?
            }
            IpAddr::V6(group) if group.is_multicast() => socket.join_multicast_v6(&group, 0)?,
            _ => {}
        }
        Ok(socket.into())
    };
    bind().map_err(Error::Listen)
}

/// The channel closes after the last stretch. The thread ends too if the channel is dropped.
pub(super) fn start(
    socket: UdpSocket,
    settings: Settings,
    first: u64,
    obeys_stop: bool,
) -> (mpsc::Receiver<Settled>, Monitor) {
    let (sender, settled) = mpsc::channel(FRAMES_HANDED_ON);
    let monitor = Monitor::default();
    let shared = monitor.0.clone();
    std::thread::spawn(move || {
        // Were this thread to panic, the closing channel must not pass for the end of the stream.
        let fail = |failure| *shared.failure.lock().expect("nothing panics with it") = failure;
        fail(Some(io::Error::other("the listening thread has panicked")));
        let mut receiver = Receiver::new(settings, first);
        let outcome = listen(&socket, &mut receiver, &sender, &shared, obeys_stop);
        while let Some(last) = receiver.settle(Duration::MAX)
            && sender.blocking_send(last).is_ok()
        {}
        shared.publish(&receiver);
        fail(outcome.err());
    });
    (settled, monitor)
}

fn listen(
    socket: &UdpSocket,
    receiver: &mut Receiver,
    sender: &mpsc::Sender<Settled>,
    shared: &Shared,
    obeys_stop: bool,
) -> io::Result<()> {
    let mut packet = vec![0; 1 << 16];
    let (mut last_step, mut now, mut looked) = (Instant::now(), Duration::ZERO, Duration::ZERO);
    loop {
        let received = socket.recv_from(&mut packet);
        let step = last_step.elapsed();
        (last_step, now) = (last_step + step, now + step.min(LONGEST_STEP));
        match received {
            Ok((len, from)) => receiver.receive(now, from, &packet[..len]),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error),
        }
        while sender.capacity() > 0
            && let Some(settled) = receiver.settle(now)
            && sender.try_send(settled).is_ok()
        {}
        if now >= looked + LOOK_EVERY {
            looked = now;
            receiver.follow(now, shared.others.load(Relaxed));
            shared.publish(receiver);
            if sender.is_closed() || shared.stop.load(Relaxed) || (obeys_stop && receiver.has_stopped(now)) {
                return Ok(());
            }
        }
    }
}

impl Shared {
    fn publish(&self, receiver: &Receiver) {
        self.counts.lock().expect("nothing panics with it").clone_from(receiver.counts());
    }
}
