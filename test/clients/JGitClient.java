import java.io.File;
import org.eclipse.jgit.api.Git;
import org.eclipse.jgit.transport.PushResult;
import org.eclipse.jgit.transport.RemoteRefUpdate;
import org.eclipse.jgit.transport.URIish;
import org.eclipse.jgit.transport.UsernamePasswordCredentialsProvider;

/** Pushes the current branch with JGit: JGitClient.java push URL DIRECTORY. */
public class JGitClient {
    public static void main(String[] arguments) throws Exception {
        URIish remote = new URIish(arguments[1]);
        var credentials = new UsernamePasswordCredentialsProvider(remote.getUser(), remote.getPass());
        try (Git git = Git.open(new File(arguments[2]))) {
            for (PushResult result : git.push().setRemote(arguments[1]).setCredentialsProvider(credentials).call()) {
                for (RemoteRefUpdate update : result.getRemoteUpdates()) {
                    if (update.getStatus() != RemoteRefUpdate.Status.OK) {
                        throw new IllegalStateException("expected the status OK: " + update);
                    }
                }
            }
        }
    }
}
