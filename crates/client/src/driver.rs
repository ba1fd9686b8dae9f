//! A machine that runs in the background, and that its handle can act on and wait for.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use retune_net::{Limits, LinkError, Security};
use retune_protocol::{Link, Message, Net, StateMachine, Time};
use retune_shell::{Clock, Event, Links};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;

use crate::{Error, Result};

/// Where the cluster is, and what to show it.
#[derive(Clone)]
pub struct Access {
    pub controllers: Vec<String>,
    pub security: Security,
}

pub struct Driver<M> {
    shared: Arc<Shared<M>>,
    controllers: String,
    clock: Clock,
    task: AbortHandle,
    /// Dropping it ends the driver's own thread, if it has one.
    _thread: Option<oneshot::Sender<()>>,
}

struct Shared<M> {
    state: Mutex<State<M>>,
    /// The handle has given the machine something to do.
    work: Notify,
    /// The machine has heard something, or ticked.
    news: Notify,
}

struct State<M> {
    machine: M,
    contact: Contact,
    /// Whether the handle has acted on the machine since its effects were last carried out.
    has_work: bool,
}

/// How things stand with the controllers.
#[derive(Default)]
struct Contact {
    /// How many are listed. They are tried in turn.
    controllers: usize,
    refusals_in_a_row: usize,
    /// The last refusal since a controller was heard.
    refusal: Option<String>,
    heard_at: Option<Time>,
    last_loss: Option<String>,
    denial: Option<String>,
}

impl Contact {
    fn observe(&mut self, event: &Event, now: Time) {
        match event {
            // It does not renew the lease of a request.
            Event::Message { message: Message::Receiving, .. } => {}
            Event::Message { link: Link::Controller, .. } => {
                (self.heard_at, self.last_loss, self.refusal) = (Some(now), None, None)
            }
            Event::Lost { why: LinkError::Forbidden(reason), .. } => self.denial = Some(reason.clone()),
            // Later on, or at only some addresses, this is more likely a stranger on a dead controller's port than a fault of ours.
            Event::Lost { link: Link::Controller, why: LinkError::Refused(reason) }
                if self.heard_at.is_none() =>
            {
                self.refusals_in_a_row += 1;
                self.refusal = Some(reason.clone());
                if self.refusals_in_a_row >= self.controllers {
                    self.denial = Some(reason.clone());
                }
            }
            Event::Lost { link: Link::Controller, why } => {
                (self.refusals_in_a_row, self.last_loss) = (0, Some(why.to_string()));
            }
            _ => {}
        }
    }
}

impl<M: StateMachine<Effect = Net> + Send + 'static> Driver<M> {
    pub fn start(access: &Access, mut machine: M) -> Driver<M> {
        machine.check_programs_with(retune_shell::spawn_checker);
        // The machines bound what they send, and what they ask for.
        let limits = Limits { outbox_bytes: usize::MAX, ..Limits::default() };
        let links = Links::new(access.security.clone(), &access.controllers, limits);
        let contact = Contact { controllers: access.controllers.len(), ..Contact::default() };
        let state = Mutex::new(State { machine, contact, has_work: false });
        let shared = Arc::new(Shared { state, work: Notify::new(), news: Notify::new() });
        let clock = links.clock();
        let task = tokio::spawn(shared.clone().drive(links)).abort_handle();
        Driver { shared, controllers: access.controllers.join(", "), clock, task, _thread: None }
    }

    /// The same, but the machine and all its links share one thread, which is a new one if the runtime has several.
    /// Among several, each small message would wake two or three.
    pub fn start_on_one_thread(access: &Access, machine: M) -> Driver<M> {
        // A process that has run out of files or threads is only slower for it.
        let is_shared = Handle::current().metrics().num_workers() > 1;
        let (runtime, thread) = is_shared.then(spawn_runtime).flatten().unzip();
        let _entered = runtime.as_ref().map(Handle::enter);
        let mut driver = Driver::start(access, machine);
        driver._thread = thread;
        driver
    }

    pub fn look<T>(&self, look: impl FnOnce(&M) -> T) -> T {
        look(&self.shared.lock().machine)
    }

    pub fn act<T>(&self, act: impl FnOnce(&mut M) -> T) -> T {
        let mut state = self.shared.lock();
        state.has_work = true;
        let result = act(&mut state.machine);
        drop(state);
        self.shared.work.notify_one();
        result
    }

    /// Gives the machine and its links a turn at this thread, unless the machine has run since the last `act`.
    pub async fn let_run(&self) {
        if self.shared.lock().has_work {
            tokio::task::yield_now().await;
        }
    }

    /// Tries `attempt` after each piece of news until it gives something.
    pub async fn until<T>(&self, attempt: impl FnMut(&mut M) -> Result<Option<T>>) -> Result<T> {
        self.until_or_alone(Duration::MAX, attempt).await
    }

    /// The same for a `look` that changes nothing, and so need not wake the machine.
    pub async fn until_seen<T>(&self, mut look: impl FnMut(&M) -> Result<Option<T>>) -> Result<T> {
        self.wait(Duration::MAX, |machine| look(machine)).await
    }

    /// Like [`Driver::until`], but gives up once no controller has spoken for as long as `patience`.
    pub async fn until_or_alone<T>(
        &self,
        patience: Duration,
        attempt: impl FnMut(&mut M) -> Result<Option<T>>,
    ) -> Result<T> {
        self.wait(patience, attempt).await.inspect(|_| self.shared.work.notify_one())
    }

    async fn wait<T>(
        &self,
        patience: Duration,
        mut attempt: impl FnMut(&mut M) -> Result<Option<T>>,
    ) -> Result<T> {
        let began = self.clock.now();
        loop {
            let news = self.shared.news.notified();
            {
                let State { machine, contact, .. } = &mut *self.shared.lock();
                if let Some(reason) = &contact.denial {
                    return Err(Error::Denied(reason.clone()));
                }
                if let Some(result) = attempt(machine)? {
                    return Ok(result);
                }
                if self.clock.now() - contact.heard_at.unwrap_or(began).max(began) > patience {
                    let why = contact
                        .refusal
                        .clone()
                        .or(contact.last_loss.clone())
                        .unwrap_or_else(|| "no reply".into());
                    return Err(Error::Unreachable { controllers: self.controllers.clone(), why });
                }
            }
            news.await;
        }
    }
}

/// A runtime on a thread of its own. Once the sender is dropped, its links get time for their last words.
fn spawn_runtime() -> Option<(Handle, oneshot::Sender<()>)> {
    let ((announce, handle), (alive, dropped)) = (std::sync::mpsc::channel(), oneshot::channel());
    let life = move || {
        let Ok(runtime) = retune_net::paced_runtime() else { return };
        let _ = announce.send(runtime.handle().clone());
        runtime.block_on(async {
            let _ = dropped.await;
            tokio::time::sleep(retune_net::LINGER).await;
        });
    };
    std::thread::Builder::new().name("links".into()).spawn(life).ok()?;
    Some((handle.recv().ok()?, alive))
}

impl<M> Drop for Driver<M> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl<M: StateMachine<Effect = Net>> Shared<M> {
    fn lock(&self) -> MutexGuard<'_, State<M>> {
        self.state.lock().expect("the client's state machine has panicked")
    }

    async fn drive(self: Arc<Self>, mut links: Links) -> Infallible {
        /// If the machine panics, those who wait for it must find out.
        struct Farewell<'a>(&'a Notify);
        impl Drop for Farewell<'_> {
            fn drop(&mut self) {
                self.0.notify_waiters();
            }
        }
        let _farewell = Farewell(&self.news);
        let clock = links.clock();
        let mut event = None;
        loop {
            let deadline = {
                let State { machine, contact, has_work } = &mut *self.lock();
                *has_work = false;
                links.deliver_watched(event, machine, |event| contact.observe(event, clock.now()));
                while let Some(effect) = machine.poll(clock.now()) {
                    links.perform(effect, machine);
                }
                machine.next_tick()
            };
            self.news.notify_waiters();
            event = tokio::select! {
                event = links.next(deadline) => event,
                _ = self.work.notified() => None,
            };
        }
    }
}
