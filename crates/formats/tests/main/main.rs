mod noise;
mod npy;
mod sky;
