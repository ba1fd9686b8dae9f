//! Standing by and leading, in turn. A machine lives for one term of office and starts from the store alone.

use std::convert::Infallible;
use std::panic::resume_unwind;

use retune_net::limits::CONTROLLER_TURN;
use retune_net::{Limits, Listener, Security};
use retune_protocol::controller::SideRecords;
use retune_protocol::controller::{Controller, Effect};
use retune_protocol::view::{OtherFormat, View, check_format};
use retune_protocol::{StateMachine, Time, ViewRefusal};
use retune_shell::{Links, build, identity};
use tokio::task::JoinSet;

use crate::handover::Handover;
use crate::standby::stand_by;
use crate::store::{Records, Store, StoreError, StoreEvent};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("cannot read the control store ({0}); was it written by another release of retune?")]
    Unreadable(String),
    #[error(transparent)]
    OtherFormat(#[from] OtherFormat),
    #[error("cannot lead: {0}")]
    OtherBuild(ViewRefusal),
}

/// Runs until the store fails. `address` is how people should know this controller, which is one of `controllers`.
pub async fn serve(
    listener: Listener,
    security: Security,
    address: String,
    controllers: Vec<String>,
    mut store: Store,
) -> Result<Infallible, Error> {
    let limits = Limits {
        // No bulk bytes pass through a controller.
        body_bytes: 0,
        intake_bytes: 64 << 20,
        outbox_bytes: 64 << 20,
        // Without credentials all callers have the same right.
        turn: security.has_credentials().then_some(CONTROLLER_TURN),
        ..Limits::default()
    };
    let mut links = Links::new(security.always_encrypted(), &controllers, limits);
    links.listen(listener);
    let mut handover = Handover::default();
    loop {
        let records = stand_by(&mut links, &mut store, controllers.len()).await?;
        let controller = match take_office(&records, address.clone(), controllers.len(), links.now()) {
            Ok(controller) => controller,
            Err(error) => {
                drop(links);
                store.resign().await;
                return Err(error);
            }
        };
        lead(controller, &mut links, &mut store, &mut handover).await?;
        tracing::warn!("no longer leading");
        links.close_all();
    }
}

fn take_office(
    records: &Records,
    address: String,
    controllers: usize,
    now: Time,
) -> Result<Controller, Error> {
    check_format(records)?;
    let view = View::from_entries(records).map_err(|error| Error::Unreadable(error.to_string()))?;
    tracing::info!(version = view.version().0, "leading");
    let (pid, seed) = (std::process::id(), rand::random());
    let side_records = SideRecords::from_entries(records, &view);
    let mut controller = Controller::new(view, side_records, address, pid, build, seed, now)
        .with_identity(identity(), controllers);
    if let Some(why) = controller.refusal() {
        return Err(Error::OtherBuild(why));
    }
    Ok(controller)
}

async fn lead(
    mut controller: Controller,
    links: &mut Links,
    store: &mut Store,
    handover: &mut Handover,
) -> Result<(), StoreError> {
    let mut members = store.members();
    let mut jobs = JoinSet::new();
    handover.begin_term(links.now());
    loop {
        if handover.is_due(links.now(), controller.is_cut_off()) {
            tracing::warn!("too few nodes can be heard");
            store.stand_aside();
        }
        while let Some(effect) = controller.poll(links.now()) {
            match effect {
                Effect::Net(effect) => links.perform(effect, &controller),
                // The store has a version of its own, which only this term's commits can have moved.
                Effect::Commit { entries, .. } => store.commit(entries),
                Effect::BackgroundJob(job) => _ = jobs.spawn_blocking(|| job.run_contained()),
            }
        }
        tokio::select! {
            biased;
            event = store.next() => match event? {
                StoreEvent::Committed => controller.committed(links.now()),
                StoreEvent::Deposed => return Ok(()),
                StoreEvent::Elected(_) => unreachable!("elected while leading"),
            },
            Some(outcome) = jobs.join_next() => {
                controller.finish_job(links.now(), outcome.unwrap_or_else(|failure| resume_unwind(failure.into_panic())));
            }
            Ok(()) = members.changed() => controller.set_store_members(members.borrow_and_update().clone()),
            event = links.next(controller.next_tick()) => links.deliver(event, &mut controller),
        }
    }
}
