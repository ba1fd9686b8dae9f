//! The threads that compute: one for each core, one for tasks that overtake, and one that builds kernels ahead of need.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use retune_compiler::Compiled;
use retune_exec::{Scratch, Stopped, Workshop};
use retune_graph::Slice;
use retune_protocol::Parcel;
use retune_protocol::node::{Assignment, Event, Outcome, TableIndex};
use retune_protocol::report::WorkerTime;
use retune_protocol::view::RunId;
use retune_store::Reader;

use crate::tables::StoredTables;
use crate::timesheet::{Reading, Timesheet};
use crate::{Events, spawn};

/// On a shared core this leaves the network and the disk three quarters of the time, if they want it.
const WORKER_NICENESS: i32 = 5;
const OVERTAKER_NICENESS: i32 = 1;
/// Building the next plan's kernels must not slow the present one.
const PREPARER_NICENESS: i32 = 12;
/// An idle worker gives up its scratch memory after this long.
const IDLE: Duration = Duration::from_secs(2);

type Shards = Vec<(Arc<Compiled>, usize, Slice)>;
type Order = (Arc<Workshop>, Assignment, Arc<AtomicBool>, Reading);

enum Preparation {
    Memory(usize),
    Kernels(Arc<Workshop>, Shards, Arc<TableIndex>),
}

pub struct Workers {
    orders: Sender<Order>,
    overtaking: Sender<Order>,
    preparations: Sender<Preparation>,
    run: Option<RunId>,
    workshop: Arc<Workshop>,
    /// By ticket, for each task that has not been answered.
    abandoned: HashMap<u64, Arc<AtomicBool>>,
    timesheet: Arc<Timesheet>,
}

impl Workers {
    pub fn start(cores: usize, store: &Reader, events: &Events) -> Workers {
        let (orders, queue) = crossbeam_channel::unbounded();
        let timesheet = Arc::new(Timesheet::new(cores));
        let (overtaking, overtakers) = crossbeam_channel::unbounded();
        let workers = (0..cores).map(|index| (format!("worker{index}"), WORKER_NICENESS, &queue));
        for (name, niceness, queue) in workers.chain([("overtaker".into(), OVERTAKER_NICENESS, &overtakers)])
        {
            let (queue, store, events, timesheet) =
                (queue.clone(), store.clone(), events.clone(), timesheet.clone());
            spawn_yielding(&name, niceness, move || work(&queue, &store, &events, &timesheet));
        }
        let (preparations, queue) = crossbeam_channel::unbounded();
        let (store, events) = (store.clone(), events.clone());
        spawn_yielding("preparer", PREPARER_NICENESS, move || {
            for preparation in queue {
                match preparation {
                    Preparation::Memory(bytes) => retune_buffer::reserve(bytes),
                    Preparation::Kernels(workshop, shards, index) => {
                        let _ = events.send(prepare(&workshop, &shards, &StoredTables::new(&index, &store)));
                    }
                }
            }
        });
        Workers {
            orders,
            overtaking,
            preparations,
            run: None,
            workshop: Arc::default(),
            abandoned: HashMap::new(),
            timesheet,
        }
    }

    pub fn time(&self) -> WorkerTime {
        self.timesheet.total()
    }

    pub fn reserve(&self, bytes: usize) {
        self.preparations.send(Preparation::Memory(bytes)).expect("the preparer outlives the shell");
    }

    pub fn prepare(&mut self, run: Option<RunId>, shards: Shards, tables: Arc<TableIndex>) {
        let workshop = self.workshop(run);
        self.preparations
            .send(Preparation::Kernels(workshop, shards, tables))
            .expect("the preparer outlives the shell");
    }

    pub fn run(&mut self, work: Assignment) {
        let (workshop, abandoned) = (self.workshop(Some(work.run)), Arc::<AtomicBool>::default());
        self.abandoned.insert(work.ticket, abandoned.clone());
        let queue = if work.overtakes { &self.overtaking } else { &self.orders };
        queue.send((workshop, work, abandoned, Reading::now())).expect("the workers outlive the shell");
    }

    pub fn abandon(&self, ticket: u64) {
        self.abandoned.get(&ticket).inspect(|abandoned| abandoned.store(true, Relaxed));
    }

    pub fn finished(&mut self, ticket: u64) {
        self.abandoned.remove(&ticket);
        self.timesheet.returned();
    }

    /// Kernels are known by their stages' numbers, which mean something else in another run.
    fn workshop(&mut self, run: Option<RunId>) -> Arc<Workshop> {
        if run != self.run {
            self.workshop.close();
            (self.run, self.workshop) = (run, Arc::default());
        }
        self.workshop.clone()
    }
}

/// A thread that gives way to those that answer peers.
fn spawn_yielding(name: &str, niceness: i32, body: impl FnOnce() + Send + 'static) {
    spawn(name, move || {
        // On Linux this affects the calling thread alone.
        let _ = rustix::process::nice(niceness);
        body();
    });
}

fn work(queue: &Receiver<Order>, store: &Reader, events: &Events, timesheet: &Timesheet) {
    for first in queue {
        let mut scratch = Scratch::default();
        for order in [first].into_iter().chain(std::iter::from_fn(|| queue.recv_timeout(IDLE).ok())) {
            let _ = events.send(fulfil(order, store, &mut scratch, timesheet));
        }
    }
}

/// Takes the order by value, so that its inputs are let go before anyone hears that it is done.
fn fulfil(
    (workshop, work, abandoned, ordered): Order,
    store: &Reader,
    scratch: &mut Scratch,
    timesheet: &Timesheet,
) -> Event {
    let tables = StoredTables::new(&work.tables, store);
    let (result, elapsed, processor) = timesheet.time(ordered, |book| {
        let abandoned = || {
            book();
            abandoned.load(Relaxed)
        };
        let given: Vec<_> = work.given.iter().inspect(|_| book()).map(Parcel::open).collect();
        workshop.run(&work.plan, &work.task, &given, &tables, scratch, &abandoned)
    });
    let outcome = match result {
        Ok(parts) => Outcome::Made(parts),
        Err(Stopped::Abandoned) => Outcome::Abandoned,
        Err(Stopped::NoTable(hash)) => Outcome::Unreadable(hash),
        Err(Stopped::Fault(fault)) => Outcome::Fault(fault),
    };
    Event::Finished { ticket: work.ticket, outcome, elapsed, processor }
}

fn prepare(workshop: &Workshop, shards: &Shards, tables: &StoredTables) -> Event {
    let shards: Vec<_> = shards.iter().map(|(plan, piece, slice)| (&**plan, *piece, slice)).collect();
    workshop.keep_only(&shards, tables);
    let unreadable =
        shards.iter().find_map(|&(plan, piece, slice)| match workshop.prepare(plan, piece, slice, tables) {
            Err(Stopped::NoTable(hash)) => Some(hash),
            _ => None,
        });
    Event::Prepared { unreadable }
}
