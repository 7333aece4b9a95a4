package io.epochlog.simulator.client;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;

/** A simulated application that checks the answers that it gets. */
public abstract class ClientActor {
    final Simulation simulation;
    final SimulatedClient client;
    final ReplicaSelector replicaSelector;
    final Topic topic;
    boolean faultsActive;
    boolean stopped;

    ClientActor(SimulatedCluster cluster, Topic topic) {
        this.topic = topic;
        simulation = cluster.getSimulation();
        client = new SimulatedClient(cluster, topic.name());
        replicaSelector = new ReplicaSelector(cluster);
    }

    /** Puts a consumer into the rack of a random broker. Leaders redirect only the Java client, so it takes that name. */
    public final void assignRack() {
        client.setSoftwareName("apache-kafka-java");
        replicaSelector.assignRack();
    }

    public final void setFaultsActive(boolean active) {
        faultsActive = active;
        client.setUnreliable(active);
    }

    /** Sets whether the actor begins no new work. It still completes what it has begun. */
    public final void setStopped(boolean stopped) {
        this.stopped = stopped;
    }

    /** Returns whether all begun work is complete. */
    public abstract boolean isDone();

    /** Returns when the last successful request was answered. */
    public abstract long getLastProgressMs();

    final void retryAfterBackoff(Runnable task) {
        simulation.scheduleMs(simulation.getRandom().nextInt(20, 150), task);
    }
}
