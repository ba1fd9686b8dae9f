mod checks;
mod costs;
mod decisions;
mod files;
mod large;
mod tasks;
mod toy;
