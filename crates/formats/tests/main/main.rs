mod dada;
mod history;
mod noise;
mod npy;
mod sky;
mod spead;
