//! What a gigabyte costs to send and to receive over loopback. Each end has a thread of its own.

use std::time::{Duration, Instant};

use clap::Parser;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use retune_buffer::Buffer;
use retune_net::{Authority, ClusterFile, Event, Limits, Listener, Right, Security, Switchboard};

#[derive(Parser, Clone, Copy)]
struct Options {
    #[arg(long, default_value_t = 4 << 20)]
    body_bytes: usize,
    #[arg(long, default_value_t = 4)]
    links: u64,
    /// Unanswered messages on each link
    #[arg(long, default_value_t = 4)]
    window: u64,
    #[arg(long, default_value_t = 4.0)]
    gigabytes: f64,
    // Turn these on to measure encryption, which about doubles the cost of a crossing, and `--plain-bulk`,
    // which wins that back. Off so that the plain link is the yardstick. See journal/network.md.
    #[arg(long)]
    credentials: bool,
    #[arg(long)]
    plain_bulk: bool,
    /// Pass bodies through shared memory, as a source does to its home
    #[arg(long)]
    local: bool,
}

/// Bodies are taken in turn from this much memory, so that they are not in the cache.
const POOL_BYTES: usize = 256 << 20;

fn main() {
    let options = Options::parse();
    let mut file = ClusterFile::new(vec![]);
    file.encrypt_bulk = !options.plain_bulk;
    if options.credentials {
        file = file.with_credentials(Authority::generate().unwrap().issue(Right::Member).unwrap());
    }
    let security = Security::new(&file).unwrap();
    let count = (options.gigabytes * 1e9) as u64 / options.body_bytes as u64;
    let (announce, address) = std::sync::mpsc::channel();
    let receiving = security.clone();
    let receiver = std::thread::spawn(move || run(receive(receiving, count, announce, options)));
    run(send(security, count, address.recv().unwrap(), options));
    receiver.join().unwrap();
}

async fn receive(
    security: Security,
    count: u64,
    announce: std::sync::mpsc::Sender<String>,
    options: Options,
) {
    let listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    announce.send(listener.address().to_string()).unwrap();
    let mut board = Switchboard::<u64, u64>::new(security, 1..=1, Limits::default());
    board.listen(listener, |number| number, |_| Right::Member);
    let before = usage();
    for _ in 0..count {
        let (link, message, body) = loop {
            match board.next().await {
                Event::Accepted { .. } | Event::Arriving { .. } => {}
                Event::Message { link, message, body, .. } => break (link, message, body),
                Event::Lost { why, .. } => panic!("lost a link: {why}"),
            }
        };
        assert_eq!(body[body.len() - 1], message as u8);
        board.send(link, &message, Default::default());
    }
    report("receiver", before, options);
    board.next().await;
    tokio::time::sleep(Duration::from_millis(50)).await;
}

async fn send(security: Security, count: u64, address: String, options: Options) {
    let bodies = (0..POOL_BYTES / options.body_bytes).map(|index| {
        let mut body = Buffer::new(options.body_bytes);
        body.fill(index as u8);
        body.freeze()
    });
    let bodies: Vec<_> = bodies.collect();
    let mut bodies = (0..).zip(&bodies).cycle().take(count as usize);
    let mut board = Switchboard::<u64, u64>::new(security, 1..=1, Limits::default());
    let (began, before) = (Instant::now(), usage());
    for link in 0..options.links {
        board.route(link, [address.clone()]);
        if options.local {
            board.expect_local(link);
        }
        for (message, body) in bodies.by_ref().take(options.window as usize) {
            board.send(link, &message, body.clone());
        }
    }
    for _ in 0..count {
        let Event::Message { link, .. } = board.next().await else { panic!("lost a link") };
        if let Some((message, body)) = bodies.next() {
            board.send(link, &message, body.clone());
        }
    }
    report("sender", before, options);
    println!("{:.2} GB/s", options.gigabytes / began.elapsed().as_secs_f64());
}

fn run(work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
}

/// This thread's processor seconds, and how often it has gone to sleep.
fn usage() -> [f64; 2] {
    let usage = getrusage(UsageWho::RUSAGE_THREAD).unwrap();
    [
        (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
        usage.voluntary_context_switches() as f64,
    ]
}

fn report(who: &str, before: [f64; 2], options: Options) {
    let [seconds, sleeps] = [0, 1].map(|index| (usage()[index] - before[index]) / options.gigabytes);
    print!("{who} {seconds:.3} core-s/GB {sleeps:.0} sleeps/GB; ");
}
